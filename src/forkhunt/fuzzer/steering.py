"""Keeps a frequent bug from hiding a rare one. It never changes a scenario before its first run."""

from random import Random

from forkhunt.fuzzer import tuning
from forkhunt.model.finding import Cause
from forkhunt.model.scenario import Scenario, Submit, remove_rules


def choose_retry(random: Random, scenario: Scenario, cause: Cause | None, height: int) -> Scenario | None:
    """Sometimes return `scenario` without the transactions for the block at which the known `cause` hit.

    The client that diverged was not compared at later heights, so a second bug may be hidden there.
    """
    if cause is None or cause.is_fork or random.random() >= tuning.EVEN_PROBABILITY:
        return None
    heights = {
        index: rule.at.height or 0 for index, rule in enumerate(scenario.rules) if isinstance(rule, Submit)
    }
    indexes = [index for index, submit_height in heights.items() if submit_height == height - 1]
    return remove_rules(scenario, indexes) if indexes and max(heights.values()) >= height else None
