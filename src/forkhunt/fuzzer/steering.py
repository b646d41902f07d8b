"""Keeps a frequent bug from hiding a rare one. It never changes a scenario before its first run."""

from random import Random
from typing import Final

from forkhunt.model.finding import Cause
from forkhunt.model.scenario import Scenario, Submit
from forkhunt.model.triggers import remove_rules

# Below 1, so that the retries of one scenario with many hits end early.
_RETRY_PROBABILITY: Final = 0.4


def choose_retry(random: Random, scenario: Scenario, cause: Cause | None, height: int) -> Scenario | None:
    """Sometimes return `scenario` without the transactions for the block at which the known `cause` hit.

    The client that diverged was not compared at later heights, so a second bug may be hidden there.
    """
    if cause is None or cause.is_fork or random.random() >= _RETRY_PROBABILITY:
        return None
    heights = {
        index: rule.at.height or 0 for index, rule in enumerate(scenario.rules) if isinstance(rule, Submit)
    }
    indexes = [index for index, own in heights.items() if own == height - 1]
    return remove_rules(scenario, indexes) if indexes and max(heights.values()) >= height else None
