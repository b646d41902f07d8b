# A check is no campaign

Date: 2027-01-10

## Problem

Teams want an answer for each pull request, about 500 a day. At 7df98ba the only way was a campaign for each:

| Cost | At 7df98ba |
|---|---|
| Every set of builds reruns the hits of every other | One pull request's 30 s campaign flipped a finished release between `clean` and `incomplete` ten times |
| A duration counts the whole fleet | 500 campaigns of five minutes need 156% of any fleet (computed) |
| Memory | 0.35 MiB for each set, or 63 GiB after a year (extrapolated) |
| Rights | Only an admin can start a campaign, and an admin can waive |

## Design

A check has four record types of its own, and a table beside the sets of builds. No record of a check names a stored set, so "it changes no verdict" holds by
construction. Workers run the ordinary tasks, with the check's id in the place of the set's. One `CheckFinished` replaces everything else, and a coordinator
keeps only its position.

| Question | Choice | Rejected |
|---|---|---|
| Where it lives | Its own state | A flag on a set of builds. Reruns, rechecks, inherited reports, settlement, shares and retirement would each need an exception, and a forgotten one is a wrong verdict. |
| What the budget counts | Measured CPU time of completed units and replays | Nominal work: a unit of 3 nominal seconds takes 3.5 to 4.6. CPU time with compilation: a cold worker compiles for longer than a small budget, so a check would pass without a search. |
| The trial on the base | The test of a fix, with the check's builds as the old ones | One replay of the scenario. A frequent bug of the base also diverges on it, which would hide a new bug, and a shift in timing would blame a bug of the base on the change. Comparing signatures alone: one function can have two bugs. |
| The id | Chosen by the client, new for each run | A hash of the builds. An `incomplete` check could then never run again. A repeat replays the scenarios of earlier failures, so it cannot pass by luck. |
| Which check is older | The same identity, `--change` and replaced names | The same identity and client. Two pull requests of one team would cancel each other. |
| Placement | One worker for each 60 s of budget, and one executor for each 10 s | Any idle executor: each further worker compiles the builds. |
| A fleet of fewer than five executors | One executor for a fifth of the time | Rounding up gives checks all of a fleet of one, and rounding down gives them nothing. |
| Order within a team | The least budget left | Oldest first: one large check holds up all small ones. Equal shares: all checks of a burst finish late. |
| The corpus | That of the base, unchanged | Extending it: 500 pull requests a day would fill it with features of code that is never merged. |

Evidence that a task sees on builds which have a campaign goes to that campaign, as a result that completes nothing. That covers the trial, and a check of a release's
own builds. A release that starts during such a check replays what the check has seen so far.

## What went wrong

- The agent first measured compilation by reading the executor's CPU time when a progress frame arrived. A short job had ended by then, so all its time counted as
  compilation, and checks on the fake engine never used their budget. The executor now puts its own time into the frame.
- The first version gave a later release one task for each failed check. At 5% of 182,500 checks that is 9,000 stored ids for each campaign, so they now run in batches of 32.

## Results

With the bundled clients on three shared cores, from the command's start to its exit, including the start of the local cluster and compilation. Each ran once, at b3cedd38.

| Base | Change | Budget | Verdict | Seconds |
|---|---|---|---|---|
| Correct | None | 30 s | `passed`, after 32 CPU seconds | 23 |
| Correct | `lock-round-zero` in Go, `--fail-fast` | 2 min | `failed`, after 9 CPU seconds of search | 57 |
| Correct | `frequent.patch` in C | 30 s | `failed` | 38 |
| `frequent.patch` in C | A rebuilt C with the same bug | 20 s | `passed`; every cause is the base's | 110 |
| `frequent.patch` in C | `lock-round-zero` in Go, `--fail-fast` | 40 s | `failed` for Go; three causes in C are the base's | 70 |

The fourth row misses "the budget plus 60 s". A check learns the causes of its base anew, with one minimization and one trial for each form. It now [runs each hit on the base](check-against-base.md) instead.

`benchmarks/elastic_fleet.py` has real servers, and simulated workers of 64 executors that take 20 s to compile each new set of builds. A release campaign with a frequent bug
is in hour 72. Forty checks arrive at 100 times the rate of 500 a day, 60% of them from one team, which adds 30 more at once. Budgets are 1 to 60 minutes, and four checks have a bug.
Everything shared three cores of a busy virtual machine. Each row ran once.

| Workers; earlier checks | Time to the verdict minus the budget: p95; worst | Budget used, at most | Checks' peak share | Busy | Gate p99; refused | Scheduler |
|---|---|---|---|---|---|---|
| 200; none (a7db8e23) | -4 s; 16 s | 105% | 20.0% | 96.1% | 443 ms; 0 | 348 MiB |
| 400; 182,500 (2e4a17e0) | 17 s; 19 s | 105% | 11.1% | 98.7% | 154 ms; 0 | 556 MiB |

All 70 verdicts were right in both runs. The 182,500 checks had only their first and last record.

Then 80% of the workers and the scheduler were killed at once, and returned together 20 or 30 s later, with empty caches:

| Workers | Survivors | 90% of all executors busy | Gate queries refused |
|---|---|---|---|
| 200 | 98% busy at first. One second, 18 s later, was below 90%, for an unknown reason. | After 50 s | 0 of 838 |
| 400 | At least 99% busy throughout | After 57 s | 0 of 1,580 |
| 1,000, without earlier checks (2e4a17e0) | At least 97% busy throughout | After 182 s. It first reached 91% after 135 s, and fell to 46% in between; the cause was not examined. | 0 of 1,613; p99 916 ms |

Two earlier runs with 1,000 workers never got past their start. The processes needed more than the three cores, of which the host took up to 70%. They did show that workers
with empty caches got one build each in turn, so that none worked for the first 64 s. The worker that lacks the fewest builds now comes first.
