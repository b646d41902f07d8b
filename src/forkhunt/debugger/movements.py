"""A debugger's movements, as scripts for a `Cursor`. A backward one replays the instance."""

from collections.abc import Callable, Collection
from typing import Final

from forkhunt.debugger.cursor import Cursor, Position, Request, Script

# How many segments run between two looks for the user's Ctrl-C.
_POLL_SEGMENT_COUNT: Final = 2000
_STEP: Final = Request(is_step=True)


def _list_moves(position: Position) -> list[Position]:
    moves = []
    while position.previous is not None:
        moves.append(position)
        position = position.previous
    return moves[::-1]


def _seek_position(position: Position) -> Script[None]:
    yield Request(end_segment=position.segment, is_restart=True)
    for move in _list_moves(position):
        for _ in range(move.count):
            yield _STEP if move.address is None else Request({move.address})


def continue_forward(
    cursor: Cursor, breakpoints: Collection[int], is_interrupted: Callable[[], bool]
) -> Script[None]:
    """Run until the next of `breakpoints`, the end, or until `is_interrupted`."""
    while True:
        yield Request(breakpoints, cursor.position.segment + _POLL_SEGMENT_COUNT)
        if cursor.is_at_end or cursor.get_address() in breakpoints or is_interrupted():
            return


def step_forward(cursor: Cursor, thread_id: int) -> Script[None]:
    """Run one instruction of a thread. After a system call, other threads can run before its next."""
    if cursor.scheduler.current.id == thread_id:
        yield _STEP
    while not cursor.is_at_end and cursor.scheduler.current.id != thread_id:
        yield Request(end_segment=cursor.position.segment + 1)


def continue_backward(cursor: Cursor, breakpoints: Collection[int]) -> Script[bool]:
    """Go back to the last hit of `breakpoints`. Without one, go to the start and return False."""
    end, last_hit = cursor.position, None

    def run_request(request: Request) -> Script[None]:
        nonlocal last_hit
        if cursor.get_address() in breakpoints:
            last_hit = cursor.position
        yield request

    yield Request(end_segment=0, is_restart=True)
    while cursor.position.segment < end.segment:
        yield from run_request(Request(breakpoints, end.segment))
    for move in _list_moves(end):
        request = _STEP if move.address is None else Request({*breakpoints, move.address})
        arrival_count = 0
        while arrival_count < move.count:
            yield from run_request(request)
            arrival_count += move.address in (None, cursor.get_address())
    yield from _seek_position(last_hit or Position(0))
    return last_hit is not None


def step_backward(cursor: Cursor, thread_id: int) -> Script[bool]:
    """Go back by one instruction of a thread. Before its first, stay and return False."""
    position = cursor.position
    is_within_segment = position.previous is not None and cursor.scheduler.current.id == thread_id
    if is_within_segment and position.address is None:
        yield from _seek_position(position.add_moves(None, -1))
        return True
    if is_within_segment:
        start, end_address = position.add_moves(position.address, -1), position.address
    elif thread_id in (earlier_ids := cursor.thread_ids[: position.segment]):
        start, end_address = Position(len(earlier_ids) - 1 - earlier_ids[::-1].index(thread_id)), None
    else:
        return False
    # Only stepping shows which instruction precedes an arrival, or the end of a segment.
    yield from _seek_position(start)
    while True:
        previous = cursor.position
        yield _STEP
        if cursor.position.segment != start.segment or cursor.get_address() == end_address:
            break
    yield from _seek_position(previous)
    return True
