"""Which occurrences of a stored report get a check."""

from msgspec import structs

from forkhunt.model.finding import KnownReport, ReportForm
from forkhunt.model.scenario import Scenario
from forkhunt.model.triggers import Trigger
from forkhunt.runtimes.work_clock import charge_work
from forkhunt.triage import tuning
from forkhunt.triage.variants import ReportFilter

STORED = KnownReport("deviation", "stored", "c")
NEW = KnownReport("deviation", "new", "c")
FORM = ReportForm(Trigger())
SCENARIO = Scenario(version=1, protocol="nerova", clients=("c",), stakes=(1,))


def create_filter(policy, *forms):
    known = [structs.replace(STORED, id=str(index), form=form) for index, form in enumerate(forms)]
    return ReportFilter(known, policy)


def count_checks(report_filter, identity=STORED):
    """Return how many of 1,000 occurrences of `identity` get a check."""
    scenarios = (structs.replace(SCENARIO, seed=seed) for seed in range(1000))
    return sum(report_filter.needs_check(identity, scenario) for scenario in scenarios)


def test_policy_none_checks_only_new_identities():
    report_filter = create_filter("none", FORM)
    assert (count_checks(report_filter), count_checks(report_filter, NEW)) == (0, 1000)


def test_only_the_sampled_share_falls_with_the_stored_forms():
    counts = [count_checks(create_filter("sampled", *[FORM] * form_count)) for form_count in (1, 4, 16)]
    assert 1000 == counts[0] > counts[1] > counts[2] > 0
    assert count_checks(create_filter("unexplained", *[FORM] * 16)) == 1000


def test_sampling_waits_until_every_stored_report_is_minimized():
    assert count_checks(create_filter("sampled", FORM, None)) == 0


def test_form_survives_a_later_record_of_its_report():
    known = [structs.replace(STORED, id="report", form=form) for form in (FORM, None)]
    assert count_checks(ReportFilter(known, "sampled")) == 1000


def test_budget_counts_and_limits_only_the_checks_of_stored_identities():
    report_filter = create_filter("unexplained", FORM)
    for identity, expected in ((NEW, 1000), (STORED, 0)):
        with report_filter.charge_check(identity):
            charge_work(tuning.VARIANT_TEST_WORK)
        assert (count_checks(report_filter), count_checks(report_filter, NEW)) == (expected, 1000)
    report_filter.allow_repetitions()
    assert count_checks(report_filter) == 1000


def test_identity_is_added_once_for_each_repetition_up_to_a_limit():
    report_filter = create_filter("unexplained")
    for _ in range(tuning.MAX_TASK_VARIANT_COUNT):
        assert report_filter.needs_check(NEW, SCENARIO)
        report_filter.add_identity(NEW)
        assert not report_filter.needs_check(NEW, SCENARIO)
        report_filter.allow_repetitions()
    assert not report_filter.needs_check(NEW, SCENARIO)
