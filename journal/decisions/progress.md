# One thread shows the progress of every command

Date: 2027-01-10

## Problem

Each command printed its own progress, so each new stage could be silent: `debug` for 11 s, and `run` for 30 s outside a terminal.

## Design

The entry point starts one thread, which prints a line after 3 s without one. The line has the command's activity, whether it compiles, and the number of finished runs.
That replaces the thread of `replay`, and the repetition of unchanged lines in `run` and `check`. The interval grows to 5% of the elapsed time, and at most a minute. At 3 s throughout, `gate --wait` would
print 86,000 lines in a campaign of 72 hours, and now prints about 4,400.

| Option | Why not |
|---|---|
| A callback in each slow loop | The slowest stages are single calls: a compilation, a download, one run of daemons. |
| A timer signal | `replay --timeout` has it, and it would interrupt the system calls of the native runtime. |

I expected a thread to suffice. But the kernel holds the GIL until a crash or the end of the run, so `explain` of 2 million events was still silent for 9 s. The kernel now returns to Python after
each 0.2 s of work, through the limit that it already tests.

The thread writes to the descriptor, because compilation forks, and a child would inherit a held lock of `sys.stderr`. [The manual](../../docs/performance.md#commands) has the times of the commands.

## The longest silence

It was at most 4.2 s for each command that took under a minute, with two exceptions. `explain` of 2 million events had 9.2 s, and prints every 3 s since the kernel returns. `findings list --json` of 100,000 findings had 6.4 s,
because progress was paused while it encoded its result. That pause is gone, but it was not measured again, and `json.dumps` holds the GIL. Longer commands follow the growing interval: 6 s after 2 minutes, and 22 s after 8.
