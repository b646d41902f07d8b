# The history checker's rule for inherited fixes is right, but less strict in two cases

Date: 2027-01-10

A model reviewed 908366b8, which [replaced a rule of the history checker](../bugs/checker-lacked-inherited-fixes.md). It did not run a cluster.

**The old rule was wrong.** It required a conclusive recheck on the builds of each `clean` reply, or a closure. [Closures](../../docs/reports.md#closures) says
that the status `fixed` also holds for later releases, and said so before that commit. Promise 4 does not forbid that. A verdict lists a closure only
while it relies on it, so the old `lost_write` was wrong too.

**The new rule accepts violations that the old one rejected.** Each history below has first campaigns in the order `before`, `buggy`, `between`, `b`, `after`.
A list shows the finding at 10 s, and `buggy` reads `blocked` at 10 s. The builds `b` have an inconclusive recheck at 12 s, and read `clean` at 20 s.
Other builds have a conclusive recheck at 15 s.

| Conclusive recheck on | Change to the history | Correct result | 908366b8^ | 6bb0855a |
|---|---|---|---|---|
| `between` | None | Valid | `stale_clean` | Valid |
| `between` | The verdict omits a closure of `b` | Valid | `lost_write` | Valid |
| `before` | None | `stale_clean` | `stale_clean` | `stale_clean` |
| `before` | No `blocked` reply | `stale_clean` | `stale_clean` | **Valid** |
| `before` | `blocked` at 30 s | `stale_clean` | `stale_clean` | **Valid** |
| `buggy` | `blocked` at 30 s | `stale_clean` | `stale_clean` | **Valid** |
| `before` | `blocked` at 30 s, and the verdict omits a closure of `b` | `lost_write` | `lost_write` | **Valid** |
| `before` | The start of `buggy` is refused, but takes effect at once | `stale_clean` | `stale_clean` | **Valid** |
| `before` | The start of `before` is refused, but takes effect at once | `stale_clean` | `stale_clean` | **Valid** |
| `after` | The start of `b` is refused, but takes effect at once | `stale_clean` | `stale_clean` | **Valid** |

`FixEvidence._select_sources` accepts a source unless the history refutes its order.

1. It knows the builds with the bug only from `blocked` replies that precede the `clean` request. A list can show the finding earlier, and then no source is too old.
   The origins should come from the whole history, and a finding without a known origin should inherit nothing.
2. Builds without an acknowledged start precede nothing. The first reply or unit that shows them would bound their start. This case is rare, because the load
   repeats most starts until they are acknowledged. In these three histories a refused write could also have taken effect later, so only such a bound decides them.

The checker also ignores the other two conditions of inheritance: that the build contains the fix, and that its `release` is not lower.

The checker's author [then changed both rules](../bugs/checker-lacked-inherited-fixes.md), and added such histories to `tests/history/test_fix_evidence.py`. This review does not cover that change.
