"""Bounds a series of experiments by work, so that slow builds get fewer of them."""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Final, TypeVar

from forkhunt.runtimes.work_clock import WorkBudget, is_work_excluded

T = TypeVar("T")

_max_work: Final = ContextVar[int | None]("max_work", default=None)


@contextmanager
def limit_experiments(work_limit: int) -> Iterator[None]:
    """Give each series at most `work_limit` within the block, unless it fills a cache of the process."""
    token = _max_work.set(work_limit)
    try:
        yield
    finally:
        _max_work.reset(token)


def take_within_work(items: Iterable[T], work_limit: int) -> Iterator[T]:
    """Yield at least one of `items`, and more until the caller has spent `work_limit` on them."""
    max_work = _max_work.get()
    budget = WorkBudget(work_limit if max_work is None or is_work_excluded() else min(work_limit, max_work))
    for item in items:
        yield item
        if budget.is_spent:
            return
