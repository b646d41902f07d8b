# Other random numbers passed for a fix

Date: 2027-01-09

Superseded by [test-of-a-fix.md](../decisions/test-of-a-fix.md).

**Found by** an independent model tester of the verdicts.

**How it showed.** C computed a wrong state root for one value of its own random state. The next release kept that line and only seeded its
jitter differently. The finding was `fixed`, and the verdict `clean`.

**Cause.** A successor that omits the faulty output on the old inputs counted as corrected. That assumes that the inputs alone decide the output.

**Fix.** A correction must hold in five more runs, in which all shadows get other seeds. Each check already requires the old build's shadow to make
the output. If it does so with a probability p, and the unfixed successor too, all five pass with (p(1-p))^5, at most 1 in 1,024. Otherwise timing variants decide.

A second model tester showed the same with a bug that depends on the client's own deadlines, and a rebuild with a longer pause. So the shadows' clocks are also
1 to 5 ms ahead in those runs. The wall clock is exempt in a step in which the node sends more than votes: a shadow that proposes another timestamp leaves the run, and
true fixes would be `inconclusive`. Comparing the timers that the builds request was rejected for the same reason, since a true fix can change a timeout too.

**What remains.** A rebuild can also change a constant on which the bug depends (`longer-timeout-as-a-fix.md`).

**Cost.** Five more runs with shadows for each corrected form. The true fix of a rare bug that depends on random numbers or deadlines is `inconclusive`, since no
run tells it from this rebuild.

**Tests.** `test_other_random_numbers_are_no_fix`, `test_other_deadlines_are_no_fix`.
