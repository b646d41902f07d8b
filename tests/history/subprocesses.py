"""Objects that live in a child process, where the threads of this one cannot delay them."""

import multiprocessing
import os
from multiprocessing.managers import BaseManager
from typing import TypeVar

from forkhunt.cluster.host.processes import exit_with_parent

T = TypeVar("T")


class _Manager(BaseManager):
    pass


def _create_object(object_type: type[T], *arguments: object) -> T:
    return object_type(*arguments)


_Manager.register("create_object", _create_object)


def create_in_subprocess(object_type: type[T], *arguments: object) -> tuple[BaseManager, T]:
    """Return the process, which the caller shuts down, and a proxy of the new object."""
    manager = _Manager(ctx=multiprocessing.get_context("spawn"))
    manager.start(exit_with_parent, (os.getpid(),))
    return manager, manager.create_object(object_type, *arguments)
