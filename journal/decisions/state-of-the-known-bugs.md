# What remains of the wrong answers known at 7df98ba

Date: 2027-01-10

Every known wrong answer, loss and leak of 7df98ba, and each of the six faults that stopped a long campaign, got a fix with a test, and a check by a
model tester who had not written it (`checks/`). These were narrowed after a real attempt, and not closed. docs/known-issues.md lists them for users.

| Problem | What remains | Why |
|---|---|---|
| A moved or rare bug passes as `fixed` | A bug that a release keeps only for inputs that the search does not find, by arithmetic or behind two new conditions. A branch that inherits a closure for a fix in unnamed data. | The four earlier counterexamples are held or found again ([untested-triggers.md](untested-triggers.md), [partial-fix-for-round-0.md](../bugs/partial-fix-for-round-0.md)). No finite test tells the rest from a true fix ([wrong-answers-that-remain.md](../bugs/wrong-answers-that-remain.md)). |
| A shared halt is `clean` | Raft after a membership change, with a crash or unequal heights | [shared-halts-block.md](shared-halts-block.md), [wrong-answers-that-remain.md](../bugs/wrong-answers-that-remain.md) |
| Old copies give a stale `clean` | A client without a token | No server can notice a valid earlier state. |
| Early votes, and results that depend on the host | A vote within a second of its quorum; a step near the limit of CPU time; extreme recursion | [votes-before-their-quorum.md](../bugs/votes-before-their-quorum.md), [limits-of-the-host.md](../bugs/limits-of-the-host.md) |
| The simulator's gaps blame a client | Gaps that only a log shows, and a hang at a refused feature | [simulator-gaps.md](../bugs/simulator-gaps.md) |
| The demo fails on correct builds | Not shown to be gone | Six more causes appeared and were fixed. [targets.md](../targets.md) has the runs. |

The repair of the fleet benchmark was only seen to pass its test. No real checkpoint above 1 GiB was tried.
