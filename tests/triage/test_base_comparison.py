"""A check tells a new bug from a frequent bug of its base, although both have one function and symptom."""

from itertools import cycle
from pathlib import Path

import pytest
from test_shared_assertions import encode_step

from forkhunt.engine import base_comparison
from forkhunt.engine.local import create_engine
from forkhunt.model.scenario_codec import decode_scenario
from forkhunt.model.work import RerunRequest
from forkhunt.protocols.nerova.inputs.transaction_types import BatchStep

pytestmark = pytest.mark.slow

TRANSFER = "return move_funds(context, &step->target, {});"
OLD_BUG, NEW_BUG, NO_BUG = BatchStep(amount=15361), BatchStep(amount=15362), BatchStep(amount=15360)
IS_OLD_BUG, IS_NEW_BUG = "step->amount % 2", "step->amount % 16 == 2"
WRONG_AMOUNT, TRAP = "step->amount - ({})", "({}) ? (__builtin_trap(), 0) : step->amount"


@pytest.fixture
def load_check(build_clients, load_engine, tmp_path):
    def load_patched_engine(amount: str):
        path = Path(tmp_path / "transfer.patch")
        path.write_text(
            "--- a/clients/c/core/transaction.c\n+++ b/clients/c/core/transaction.c\n@@ -120,3 +120,3 @@\n"
            f"     }}\n-    {TRANSFER.format('step->amount')}\n+    {TRANSFER.format(amount)}\n }}\n"
        )
        return load_engine(build_clients(patches=[path]))

    def load_engines(effect: str, new_effect: str = ""):
        """Return the engine of a check whose base has only the old bug, and that base's."""
        base = load_patched_engine(effect.format(IS_OLD_BUG))
        change = load_patched_engine(new_effect or effect.format(f"{IS_OLD_BUG} || {IS_NEW_BUG}"))
        engine = create_engine("nerova", change.simulator.builds)
        engine.set_base(base.simulator.builds)
        return engine, base

    return load_engines


def rerun_steps(engine, *steps, **fields):
    request = RerunRequest(tuple(map(encode_step, steps)), engine.simulator.digests, **fields)
    return engine.rerun(request), engine.take_observations()


def has_problem(engine, scenario: bytes) -> bool:
    result = engine.simulator.run(decode_scenario(scenario, engine.simulator.protocol))
    return bool(result.divergences or result.failures)


def test_hit_of_the_base_is_no_candidate_and_replays_there(load_check):
    engine, base = load_check(WRONG_AMOUNT)
    result, observations = rerun_steps(engine, OLD_BUG, NO_BUG)
    assert (result.candidates, result.reports, observations.regression_scenarios) == ((), (), ())
    assert base.confirm(observations.shared_hits[0].base_candidate, 1).reproduced_count == 1


def test_minimization_does_not_turn_the_new_bug_into_that_of_the_base(load_check):
    engine, base = load_check(WRONG_AMOUNT)
    request = RerunRequest((encode_step(OLD_BUG, NEW_BUG),), engine.simulator.digests)
    minimized = engine.analyze(engine.rerun(request).candidates[0], ()).minimized.scenario
    assert minimized in engine.take_observations().regression_scenarios
    assert (has_problem(engine, minimized), has_problem(base, minimized)) == (True, False)


def test_regression_is_analyzed_although_a_known_cause_explains_it(load_check):
    engine, _ = load_check(WRONG_AMOUNT)
    plain = create_engine("nerova", engine.simulator.builds)
    known = (plain.analyze(plain.run_scenarios([encode_step(NEW_BUG)], ()).candidates[0], ()).cause,)
    assert rerun_steps(plain, NEW_BUG, known=known)[0].candidates == ()
    [candidate] = rerun_steps(engine, OLD_BUG, NEW_BUG, known=known)[0].candidates
    minimized = engine.analyze(candidate, known).minimized
    assert minimized.scenario in engine.take_observations().regression_scenarios


def test_new_bug_in_a_run_that_also_has_the_old_one_is_no_duplicate(load_check):
    engine, base = load_check(WRONG_AMOUNT)
    plain, scenario = create_engine("nerova", engine.simulator.builds), encode_step(OLD_BUG, NEW_BUG)
    known = (plain.analyze(plain.run_scenarios([scenario], ()).candidates[0], ()).cause,)
    request = RerunRequest((scenario,), engine.simulator.digests, known=known)
    assert plain.rerun(request).candidates == ()
    [candidate] = engine.rerun(request).candidates
    minimized = engine.analyze(candidate, known).minimized.scenario
    assert minimized in engine.take_observations().regression_scenarios and not has_problem(base, minimized)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the base has the symptom in each such scenario"
)
def test_new_bug_that_needs_the_inputs_of_the_old_one_keeps_the_check_from_passing(load_check):
    engine, _ = load_check(WRONG_AMOUNT, WRONG_AMOUNT.format(f"({IS_OLD_BUG}) + (step->amount % 16 == 1)"))
    [candidate] = engine.rerun(RerunRequest((encode_step(OLD_BUG),), engine.simulator.digests)).candidates
    engine.analyze(candidate, ())
    observations = engine.take_observations()
    assert observations.regression_scenarios or observations.undecided_scenarios


def load_check_with_known_cause(load_check, monkeypatch, timings):
    """Return the engine, and a cause that explains `NEW_BUG`. Each timing runs the next step of `timings`."""
    engine, _ = load_check(WRONG_AMOUNT)
    scenarios = (decode_scenario(encode_step(step), engine.simulator.protocol) for step in cycle(timings))
    monkeypatch.setattr(base_comparison, "shift_timing", lambda *_: next(scenarios))
    plain = create_engine("nerova", engine.simulator.builds)
    return engine, (plain.analyze(plain.run_scenarios([encode_step(NEW_BUG)], ()).candidates[0], ()).cause,)


def test_new_bug_in_a_tenth_of_its_timings_is_a_regression(load_check, monkeypatch):
    engine, known = load_check_with_known_cause(load_check, monkeypatch, [NO_BUG] * 9 + [NEW_BUG])
    result, observations = rerun_steps(engine, NEW_BUG, known=known)
    assert [item.scenario for item in result.candidates] == list(observations.regression_scenarios) != []


def test_new_bug_in_no_other_timing_is_undecided_and_no_duplicate(load_check, monkeypatch):
    engine, known = load_check_with_known_cause(load_check, monkeypatch, [NO_BUG])
    [candidate] = rerun_steps(engine, NEW_BUG, known=known)[0].candidates
    minimized, observations = engine.analyze(candidate, known).minimized, engine.take_observations()
    assert minimized.scenario in observations.undecided_scenarios and not observations.regression_scenarios


def test_bug_that_the_base_has_in_another_timing_stays_a_duplicate(load_check, monkeypatch):
    engine, known = load_check_with_known_cause(load_check, monkeypatch, [NEW_BUG] * 9 + [OLD_BUG])
    result, observations = rerun_steps(engine, NEW_BUG, known=known)
    assert not (result.candidates or observations.regression_scenarios or observations.undecided_scenarios)


def test_trap_that_the_base_lacks_gets_a_report_among_many_that_it_has(load_check):
    engine, base = load_check(TRAP)
    old_steps = [BatchStep(amount=OLD_BUG.amount + 2 * index) for index in range(5)]
    result, observations = rerun_steps(engine, *old_steps)
    assert (result.reports, observations.regression_scenarios) == ((), ())
    assert has_problem(base, observations.shared_reports[0].base_report.scenario)
    report = engine.minimize_report(rerun_steps(engine, *old_steps, NEW_BUG)[0].reports[0])
    scenario = report.minimized_scenario or report.scenario
    assert scenario in engine.take_observations().regression_scenarios and not has_problem(base, scenario)
