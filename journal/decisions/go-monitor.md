# Fewer round trips: Go's monitor thread, empty polls and long reads

Date: 2027-01-10

## Problem

Of the 78,816 calls that reached the supervisor in a run of 16 CometBFT nodes, 8,941 were sleeps of Go's `sysmon`, 10,170 were polls without an
event, and 10,053 were reads of frames that exceeded the stub's slots of 256 bytes. For etcd, the sleeps were over a quarter of all calls.

## Design

The monitor's sleep is extended while every other thread runs or waits within Go's scheduler. It ends when a thread blocks in any other call, is
parked in a spin loop, or makes a step outlast its millisecond, and after a second at the latest. The scheduler's `futex` call and its poller are
recognized by their first use on a `g0` stack, so no symbol is needed. One process in nine keeps the ordinary monitor, so every earlier schedule
remains possible. The effect on the rate at which races are found was not measured.

The stub answers the polls of an epoll set without ready watches, and its slots have 3 KiB. Both changes alter digests, and have a `Revision`.

| Speed-up alone | CometBFT, 10 nodes | etcd, 5 nodes, twice |
|---|---|---|
| The monitor's sleeps | 1.04 | 1.10, 1.14 |
| Polls and reads in the stub | 0.97 | 0.94, 1.04 |
| Both, with the changes to [logs](log-filter.md) | 1.65 | 1.19, 1.26 |

The host was loaded, and ratios within 0.06 of 1 are noise. The calls of 16 CometBFT nodes fell from 76,535 to 62,608 with the first change, and to
43,951 with the second. The second has no measurable gain by itself, since a call still raises `SIGSYS` and the stub's log is replayed in Python.

## What failed

- A prototype deferred every short `nanosleep` of a Go executable, and woke the monitor only for syncs and transfers. A goroutine in its own
  `futex` or `epoll_pwait` call would then have kept the only processor for 10 seconds.
- Learning the `futex` address from the monitor's own first wait came too late. Threads that had parked before counted as busy for ever, and the
  sleeps of CometBFT fell only from 8,974 to 8,222.

## Not built: a compiled dispatcher

After these changes the supervisor takes about 55% of a search, and its profile is flat. Dispatch, the scheduler, futexes, sleeps and epoll together
are about 18% of that, so compiling all of them could gain 1.1. Their state would have to move into C memory, which snapshots, hooks, suspensions and
the debugger all use. The largest other items are the context switches (13%), files (12%) and the parsing of HTTP responses (3 to 10%).
