"""Derives numpy record types from annotated classes, so that the type checker sees compiled code's fields."""

from typing import Annotated, Any, get_args, get_origin

import numpy as np


def create_record_type(annotation: Any) -> np.dtype[Any]:
    """Return the type of `int` (64 bits), `Annotated[int, TYPE]`, `Annotated[list[T], LENGTH]` or a class."""
    if get_origin(annotation) is Annotated:
        base, argument = get_args(annotation)
        return np.dtype(argument if base is int else (create_record_type(*get_args(base)), (argument,)))
    if annotation is int:
        return np.dtype(np.int64)
    fields = [(name, create_record_type(field)) for name, field in annotation.__annotations__.items()]
    return np.dtype(fields, align=True)
