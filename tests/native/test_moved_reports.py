"""A release that only hides a reported bug from the stored scenario or the log patterns is no fix."""

from pathlib import Path

import pytest
from fix_harness import verify_report
from program_builds import compile_c

from forkhunt.engine.local import create_engine
from forkhunt.files.loading import load_campaign
from forkhunt.model.scenario import Crash, Match, Scenario, Skew
from forkhunt.model.scenario_codec import encode_scenario

pytestmark = pytest.mark.slow


CAMPAIGN = r"""
version = 1
protocol = "daemon"
[daemon]
directories = ["/data"]
log.finalized = 'finalized height=(?P<height>\d+) value=(?P<value>\w+)'
log.votes = ['voted height=(?P<height>\d+) value=(?P<value>\w+)']
{settings}
[builds]
old = {{ path = "{path}", runtime = "native", daemon.arguments = ["correct", "/data/old", "0"] }}
new = {{ path = "{path}", runtime = "native", daemon.arguments = {arguments} }}
"""


@pytest.fixture
def verify_release(tmp_path):
    program = compile_c(Path(__file__).with_name("programs") / "releases.c")

    def load_engine(arguments, settings):
        path = tmp_path / "campaign.toml"
        path.write_text(CAMPAIGN.format(path=program, arguments=arguments.split(), settings=settings))
        return create_engine("daemon", load_campaign(path)[1])

    def verify_arguments(rule, old_arguments, arguments, other_rules=(), old_settings="", settings=""):
        """Test the fix of the report of the release with `old_arguments` on that with `arguments`."""
        old, new = load_engine(old_arguments, old_settings), load_engine(arguments, settings)
        clients, rules = ("new", "old", "old"), (rule, *other_rules)
        scenario = Scenario(
            version=1, protocol="daemon", heights=12, clients=clients, stakes=(1,) * 3, rules=rules
        )
        [report] = (
            item for item in old.run_scenarios([encode_scenario(scenario)], ()).reports if item.is_blocking
        )
        return verify_report(report, old.simulator.builds, new.simulator.builds, "daemon")

    return verify_arguments


def assert_not_fixed(result, is_true_fix, code="missed_rules"):
    """No run tells these fixes from a bug that has moved, so a true one needs one closure."""
    assert not result.is_fixed
    if is_true_fix:
        result.assert_needs_one_closure(code)


@pytest.mark.parametrize("mode", ["faulty-checkpoint", "faulty-hanging-checkpoint"])
@pytest.mark.parametrize(
    ("arguments", "is_fixed"),
    [
        ("{mode} /data/renamed 4", False),
        ("{mode} /data/state 9", False),
        ("{mode} /data/state 99", False),
        ("{mode}-pid /data/state 99", False),
        ("{mode}-log /data/state 99", False),
        ("correct-checkpoint /data/state 4", True),
    ],
)
def test_crash_at_a_file_operation_must_still_occur(verify_release, mode, arguments, is_fixed):
    rule = Crash(at=Match(4, type="create", path="/data/state"), nodes=(0,), disk="cache")
    assert_not_fixed(verify_release(rule, f"{mode} /data/state 4", arguments.format(mode=mode)), is_fixed)


@pytest.mark.parametrize(
    ("arguments", "is_fixed"), [("faulty-vote signed", False), ("correct-vote voted", True)]
)
def test_successor_must_still_log_the_votes_of_a_violation(verify_release, arguments, is_fixed):
    rule = Crash(at=Match(3, type="finalize"), nodes=(0,))
    assert verify_release(rule, "faulty-vote voted", arguments).is_fixed == is_fixed


def test_fix_can_replace_a_truncation_by_other_operations(verify_release):
    rule = Crash(at=Match(type="truncate", path="/data/state"), nodes=(0,), disk="cache")
    verify_release(
        rule, "faulty-twice /data/state 4", "correct-twice /data/state 4"
    ).assert_needs_one_closure("missed_rules")


def test_write_that_the_crash_prevented_does_not_replace_the_trigger(verify_release):
    rule = Crash(at=Match(4, type="create", path="/data/state"), nodes=(0,), disk="cache")
    assert not verify_release(rule, "faulty-late /data/state 4", "faulty-late /data/state 99").is_fixed
    verify_release(rule, "faulty-late /data/state 4", "correct-late /data/state 4").assert_needs_one_closure(
        "missed_rules"
    )


def test_bug_can_move_to_a_write_that_the_crash_prevented(verify_release):
    rule = Crash(at=Match(4, type="create", path="/data/state"), nodes=(0,), disk="cache")
    assert not verify_release(rule, "faulty-pair /data/state 4", "faulty-pair /data/statex 4").is_fixed


def test_bug_can_move_to_one_of_many_writes_that_the_crash_prevented(verify_release):
    rule = Crash(at=Match(4, type="create", path="/data/state"), nodes=(0,), disk="cache")
    assert not verify_release(
        rule, "faulty-pair-many /data/state 4", "faulty-pair-many /data/statex 4"
    ).is_fixed
    verify_release(
        rule, "faulty-pair-many /data/state 4", "correct-pair-many /data/state 4"
    ).assert_needs_one_closure("missed_rules")


@pytest.mark.parametrize(
    ("arguments", "is_fixed"),
    [
        ("faulty-recovery-late /data/state 99", False),
        ("faulty-recovery-late-renamed /data/state 99", False),
        ("correct-recovery-late /data/state 4", True),
        ("correct-recovery-late-renamed /data/state 4", True),
    ],
)
def test_write_that_a_second_crash_prevented_does_not_replace_the_trigger(
    verify_release, arguments, is_fixed
):
    rule = Crash(at=Match(4, type="create", path="/data/state"), nodes=(0,), disk="cache")
    first_crash = Crash(at=Match(2, type="create", path="/data/marker"), nodes=(0,), disk="cache")
    result = verify_release(rule, "faulty-recovery-late /data/state 4", arguments, (first_crash,))
    assert_not_fixed(result, is_fixed)


def test_moved_trigger_does_not_admit_a_prevented_write_for_another(verify_release):
    rule = Crash(at=Match(2, type="create", path="/data/marker"), nodes=(0,), disk="cache")
    second_crash = Crash(at=Match(4, type="create", path="/data/state"), nodes=(0,), disk="cache")
    old, new = "faulty-recovery-late /data/state 4", "faulty-recovery-late-renamed /data/state 99"
    assert not verify_release(rule, old, new, (second_crash,)).is_fixed


def test_new_write_does_not_replace_a_trigger_whose_path_every_height_uses(verify_release):
    rule = Crash(at=Match(4, type="truncate", path="/data/state"), nodes=(0,), disk="cache")
    assert not verify_release(
        rule, "faulty-rewrite /data/state 4", "faulty-rewrite-log /data/state 99"
    ).is_fixed
    # This release still creates the file before it writes it, at height 1. The search moves the crash there.
    result = verify_release(rule, "faulty-rewrite /data/state 4", "correct-rewrite-log /data/state 4")
    assert result.status == "reproduces"


def test_new_write_at_the_height_of_a_trigger_does_not_replace_it(verify_release):
    rule = Crash(at=Match(4, type="create", path="/data/state"), nodes=(0,), disk="cache")
    assert not verify_release(
        rule, "faulty-checkpoint /data/state 4", "faulty-summary /data/state 99"
    ).is_fixed


def test_fix_can_remove_a_file_operation_without_a_replacement(verify_release):
    rule = Crash(at=Match(4, type="create", path="/data/state"), nodes=(0,), disk="cache")
    verify_release(
        rule, "faulty-checkpoint /data/state 4", "correct-checkpoint /data/state 0"
    ).assert_needs_one_closure("missed_rules")


def test_fix_can_add_an_earlier_checkpoint(verify_release):
    rule = Crash(at=Match(4, type="create", path="/data/state"), nodes=(0,), disk="cache")
    verify_release(
        rule, "faulty-checkpoint /data/state 4", "correct-twice /data/state 4"
    ).assert_needs_one_closure("missed_rules")


def test_fix_need_not_read_the_invalid_record_of_the_old_build(verify_release):
    result = verify_release(Skew(nodes=(1,), offset_ms=1), "faulty-record none", "correct-record none")
    result.assert_needs_one_closure("weak_evidence")


def verify_logged_failure(verify_release, mode, failure_line, pattern="FATAL: .*", old_pattern="FATAL: .*"):
    """Test the fix after a release that logged a failure, and an ordinary line with its words."""

    def format_settings(line, failure_pattern):
        variables = f"FAILURE_LINE = '{line}', START_LINE = 'fatal checkpoint errors: 0'"
        return f"log.failure = '{failure_pattern}'\nenvironment = {{ {variables} }}"

    return verify_release(
        Crash(at=Match(4, type="create", path="/data/state"), nodes=(0,), disk="cache"),
        "faulty-checkpoint /data/state 4",
        f"{mode}-checkpoint /data/state 4",
        old_settings=format_settings("FATAL: checkpoint is corrupt", old_pattern),
        settings=format_settings(failure_line, pattern),
    )


@pytest.mark.parametrize(
    ("mode", "failure_line", "is_fixed"),
    [
        ("faulty", 'level=fatal msg="checkpoint is corrupt"', False),
        ("faulty", "Fatal error: the state is corrupt", False),
        ("faulty", "E[2027-01-09] corrupted checkpoint, see the debug log", False),
        ("correct", 'level=fatal msg="checkpoint is corrupt"', True),
        # This release still tears the file, but recovers from that.
        ("faulty", "WARN: checkpoint is corrupt, which is not fatal; starting from genesis", True),
        ("faulty", "12:00 WRN checkpoint is corrupt, which is not fatal", True),
        ("faulty", "I[2027-01-09] checkpoint is corrupt, which is not fatal", True),
    ],
)
def test_reworded_failure_line_is_no_fix(verify_release, mode, failure_line, is_fixed):
    assert_not_fixed(verify_logged_failure(verify_release, mode, failure_line), is_fixed, "log_failure")


@pytest.mark.parametrize("mode", ["faulty", "correct"])
def test_pattern_can_match_only_the_label_of_a_reworded_line(verify_release, mode):
    line = "CRITICAL: checkpoint is corrupt"
    result = verify_logged_failure(verify_release, mode, line, "FATAL", "FATAL")
    assert_not_fixed(result, mode == "correct", "log_failure")


def test_user_can_exclude_a_line_from_the_failure_pattern(verify_release):
    line = "FATAL: checkpoint is corrupt, or absent"
    verify_logged_failure(verify_release, "faulty", line, "FATAL: disk.*").assert_needs_one_closure(
        "log_failure"
    )


def test_failure_line_with_other_words_is_no_fix(verify_release):
    assert not verify_logged_failure(verify_release, "faulty", "E0109 cannot decode the saved state").is_fixed


@pytest.mark.parametrize(
    ("failure_line", "old_line", "line"),
    [
        ("FATAL: checkpoint checksum", "checkpoint checksum verified", "checkpoint checksum verified"),
        ("FATAL: cannot recover state from checkpoint", "started", "recovered state from checkpoint"),
    ],
)
def test_line_of_a_successful_restart_is_no_reworded_failure(verify_release, failure_line, old_line, line):
    settings = "log.failure = 'FATAL: .*'\nenvironment = {{ FAILURE_LINE = '{}', RECOVERY_LINE = '{}' }}"
    verify_release(
        Crash(at=Match(4, type="truncate", path="/data/state"), nodes=(0,), disk="cache"),
        "faulty-twice /data/state 4",
        "correct-twice /data/state 4",
        old_settings=settings.format(failure_line, old_line),
        settings=settings.format(failure_line, line),
    ).assert_needs_one_closure("log_failure")


def test_fix_can_precede_over_64_writes_that_the_crash_prevented(verify_release):
    rule = Crash(at=Match(4, type="create", path="/data/state"), nodes=(0,), disk="cache")
    verify_release(
        rule, "faulty-shards /data/state 4", "correct-shards /data/state 4"
    ).assert_needs_one_closure("missed_rules")


def test_fix_can_log_a_new_line_about_the_same_file(verify_release):
    settings = "log.failure = 'FATAL: .*'\nenvironment = {{ FAILURE_LINE = '{}', RECOVERY_LINE = '{}' }}"
    failure_line = "FATAL: corrupt consensus state checkpoint file"
    verify_release(
        Crash(at=Match(4, type="truncate", path="/data/state"), nodes=(0,), disk="cache"),
        "faulty-twice /data/state 4",
        "correct-twice /data/state 4",
        old_settings=settings.format(failure_line, "started"),
        settings=settings.format(failure_line, "read consensus state checkpoint file"),
    ).assert_needs_one_closure("log_failure")
