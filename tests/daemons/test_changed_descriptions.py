"""A change to a daemon description that keeps a stored scenario from reaching its bug is no fix."""

import pytest
from described_cluster import LOG_PATTERN
from fix_harness import verify_finding

from forkhunt.engine.local import LocalEngine
from forkhunt.model.finding import Cause
from forkhunt.model.scenario import Submit
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.work import RerunRequest

pytestmark = pytest.mark.slow


def test_divergence_of_a_variant_is_found_at_its_new_index(cluster):
    def create_engine(*prefixes):
        variants = ", ".join(f"{{ prefix = '{prefix}' }}" for prefix in prefixes)
        build = 'daemon.arguments = ["-peers=$peers", "-prefix=$prefix"]'
        cluster.write_campaign("-prefix=same", daemon=f"{LOG_PATTERN}\nvariants = [{variants}]", build=build)
        cluster.run(heights=1)
        return LocalEngine(cluster.simulator)

    old, new = create_engine("other", "same"), create_engine("same", "same", "other")
    scenario = encode_scenario(cluster.scenario)
    assert new.rerun(RerunRequest((scenario,), old.simulator.digests)).candidates
    forms = old.run_scenarios([scenario], ()).candidates
    assert verify_finding(old, new, Cause("", "", ("b",)), *forms).reproduction


def test_build_that_rejects_the_transactions_is_not_fixed(cluster):
    def create_engine(prefix, path):
        build = f'daemon.arguments = ["-peers=$peers", "-prefix={prefix}"]'
        submit = f'submit = {{ port = 80, path = "{path}", body = "$transaction" }}'
        cluster.write_campaign("-prefix=same", build=f"{build}\ndaemon.{submit}")
        cluster.run(Submit(node=1, transaction="a=1"))
        return LocalEngine(cluster.simulator)

    old = create_engine("other", "/submit")
    forms = old.run_scenarios([encode_scenario(cluster.scenario)], ()).candidates
    fixed, moved = (
        verify_finding(old, create_engine("same", path), Cause("", "", ("b",)), *forms)
        for path in ("/submit", "/v2")
    )
    assert fixed.is_fixed
    assert moved.get_clients("missed_transactions") == ("b",)
