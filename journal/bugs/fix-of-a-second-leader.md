# The true fix of a second leader was inconclusive

Date: 2027-01-09

Superseded by [test-of-a-fix.md](../decisions/test-of-a-fix.md).

**Found by** an independent model tester of the daemons.

**How it showed.** One of two raftkv builds lost its vote in a power loss, and a term had two leaders. With that build fixed and the correct one unchanged,
the finding stayed `inconclusive`: "the finding names old, whose build is unchanged".

**Cause.** Any voter can be at fault for a second leader, so the finding names all builds. The test of a fix took each named build for faulty.

**Fix.** If the violation has other suspects, one changed build suffices, as with the builds of an upgrade. The reruns and timing variants then decide,
and they include the unchanged build.

A second model tester had a fork after a rollback, whose finding named only the unchanged reader of the files. The other suspects of its violation now count too.
That case still needs a waiver if the fixed writer resembles the reader more than the faulty build: the test of upgrades then takes it for removed, and not fixed.

**Cost.** None.

**Test.** `test_fix_of_one_of_the_alternative_suspects_of_a_violation_is_fixed`.
