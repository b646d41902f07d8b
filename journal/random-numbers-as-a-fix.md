# Other random numbers passed for a fix

**Found by** an independent model tester of the verdicts.

**How it showed.** C computed a wrong state root for one value of its own random state. The next release kept that line and only seeded its
jitter differently. The finding was `fixed`, and the verdict `clean`.

**Cause.** A successor that omits the faulty output on the old inputs counted as corrected. That assumes that the inputs alone decide the output.

**Fix.** A correction must hold in five more runs, in which all shadows get other seeds. Each check already requires the old build's shadow to make
the output. If it does so with a probability p, and the unfixed successor too, all five pass with (p(1-p))^5, at most 1 in 1,024. Otherwise timing variants decide.

**Cost.** Five more runs with shadows for each corrected form. The true fix of a rare bug that depends on random numbers is `inconclusive`, since no
run tells it from this rebuild.

**Test.** `test_other_random_numbers_are_no_fix`.
