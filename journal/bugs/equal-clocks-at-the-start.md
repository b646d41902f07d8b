# All nodes of a daemon started in the same nanosecond

Date: 2027-01-10

## Problem

About once in 4,000 scenarios, all members of etcd 3.5 drew equal election timeouts for 28 terms. Since a shared halt blocks by default, that could block a correct release.

A C program that prints its clocks at its start showed the cause: seven nodes printed one wall clock, one monotonic clock and one microsecond count.
A daemon that seeds a generator from a clock thus got seeds that differed only by the calls that it had made before. The etcd scenario was not kept, so it was not run again.

## Options

| Option | Outcome |
|---|---|
| Move only the wall clock | `new Random()` in Java reads the monotonic clock. |
| Draw the whole offset from the instance's seed | That seed changes in a restart, so a short restart could move the clock back. Two nodes could also draw the same microsecond. |
| Different process ids | Not done. Daemons in containers have equal ids too. |
| **41 µs for each node index, plus under 1 µs from the seed, on both clocks (chosen)** | The microseconds differ between nodes, and the nanoseconds between scenarios. |

The offset is subtracted again from the deadlines that the kernel sees, and from the TCP ticks, so steps keep their times. A daemon that seeds from whole
seconds or milliseconds still gets equal seeds. It applies to described daemons from `Revision.CLOCK_OFFSETS` on. Other native builds record no revision, and keep their clocks.

## Test

`tests/native/test_clock_offsets.py`.
