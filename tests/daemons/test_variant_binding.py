"""A stored scenario has only the index of its variant, and the next campaign can have another list."""

from described_cluster import LOG_PATTERN

from forkhunt.engine.local import LocalEngine
from forkhunt.model.finding import Cause
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.work import RecheckRequest, RerunRequest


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
    assert new.recheck(RecheckRequest(Cause("", "", ("b",)), forms, 1, 0), old.simulator.builds).reproduction
