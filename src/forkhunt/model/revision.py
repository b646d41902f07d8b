"""The revisions of what a daemon observes. A recorded run replays with the revision that recorded it."""

from enum import IntEnum


class Revision(IntEnum):
    """Each name is a change of behavior, and applies to a run if `revision >= Revision.NAME`.

    A change that can alter an existing run gets a name here, and keeps the old behavior below its value.
    The changes of one release share a value, and `SIMULATOR_VERSION` rises with it.
    """

    INITIAL = 0
    # `mremap` of anonymous memory succeeds, so `realloc` need not copy.
    ANONYMOUS_REMAPS = 1
    # The queried numbers 1.0 and 1 are equal.
    NORMALIZED_NUMBERS = 2
    # A queried string differs from the number with its text.
    VALUE_TYPES = 3
    # A sync does not cover the changes that other threads make during it.
    EXACT_SYNCS = 4
    # Keepalive that was set before `connect` sends probes.
    EARLY_KEEPALIVE = 5
    # The final query returns to each height that had only errors.
    LOST_HEIGHTS = 6
    # An upgrade adds initial files to a directory that the old release created.
    MERGED_INITIAL_FILES = 7

    # Simulator version 3.
    # `msync` and synchronous writes make only their range durable.
    RANGE_SYNCS = 8
    # A thread that spins without a call waits for the other threads.
    SPIN_LOOPS = 8
    # `EXACT_SYNCS` holds in the weak crash model too.
    EXACT_WEAK_SYNCS = 8
    # Netlink and inotify exist.
    NETLINK_AND_INOTIFY = 8
    # A limit or a gap of the simulator gives an error, and no client failure.
    GAP_ERRORS = 8
    # `gettimeofday` is a read of the clock, as `clock_gettime` is, and no system call.
    VDSO_TIME_OF_DAY = 8
    # A run waits for the heights that got no answer in the final query.
    UNANSWERED_HEIGHTS = 8
    # The clocks of a described daemon's nodes differ by less than a millisecond.
    CLOCK_OFFSETS = 8
    # The monitor thread of most Go processes sleeps until it has something to do.
    SLEEPING_GO_MONITOR = 8
    # The stub answers the reads of up to 3 KiB of unread bytes, and the polls of an empty epoll set.
    STUB_POLLS_AND_LONG_READS = 8
    # The message of a failure has its fatal line, even if a dump of over 64 KiB follows that line.
    KEPT_FAILURE_LINES = 8
    # In the ext4 model, an append that starts in a block and ends beyond it can leave the old size.
    LARGE_FOLIOS = 8
    # In the ext4 model, a truncation that only undoes the writes since the last one needs no commit.
    REPEATED_TRUNCATIONS = 8


CURRENT_REVISION = max(Revision)
