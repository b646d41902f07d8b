# Hits of another bug made a timing test conclusive

**Found by** an independent model tester of the verdicts.

**How it showed.** C had a rare and a frequent bug with one symptom. The next release fixed the frequent one, kept the rare one, and changed every block.
Both findings were `fixed`, and the verdict `clean`. Without the frequent bug in the first release, it was `incomplete`.

**Cause.** Timing variants counted any divergence of the old builds with the finding's symptom. The other bug gave the ten hits, and its fix gave none on the new builds.

**Fix.** At the first such hit, the minimized form gets a diagnosis on the old builds. If its mask removes the original divergence, a hit counts only if the mask
removes that too. A fork must also break one of the original's rules, in the same client.

The first version gave correct builds a false `value_difference`, which a rerun of the tester's script showed. The diagnosis records the old builds through
a wrapper that did not name its build, so the sink took those runs for the current builds'. The wrapper names it now.

**What remains.** Without a mask, as with daemons or a single release of a Raft or Tendermint client, two bugs that break one rule in one client, or none, still count for each other.
A second model tester showed that with native builds, where the gate was `clean`. From outside, the hits of both bugs have one client and symptom, as those of a single
frequent bug have. Requiring the original's height would not help, since the frequent bug hits there too. Refusing every timing test without a mask would leave no daemon's fix `fixed`.

**Cost.** One diagnosis, and one masked run for each old hit.

**Tests.** `test_hits_of_another_fixed_bug_do_not_show_a_fix`, `test_hits_of_its_own_bug_show_a_fix_beside_another_bug`.
