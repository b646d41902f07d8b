# `round-total-4096` was `clean`: a miss, and no dropped observation

Date: 2027-01-09

**Found by** a model audit, whose three campaigns of two minutes were `clean`.

**Check.** A counter on the sink's listener watched 58 units of the default search on that build: 300 core-seconds, and 13,463 runs and
scripts. Only one unit, after 158 seconds, saw any deviation or divergence. It returned a candidate.

**Fix.** None is needed: the bug is rarely reached, and was kept when it was.

The [counter solver](../decisions/counter-solver.md) now reaches it.
