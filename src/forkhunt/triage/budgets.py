"""Bounds a series of experiments by work, so that slow builds get fewer of them."""

from collections.abc import Iterable, Iterator
from typing import TypeVar

from forkhunt.runtimes.work_clock import WorkBudget

T = TypeVar("T")


def take_within_work(items: Iterable[T], work_limit: int) -> Iterator[T]:
    """Yield at least one of `items`, and more until the caller has spent `work_limit` on them."""
    budget = WorkBudget(work_limit)
    for item in items:
        yield item
        if budget.is_spent:
            return
