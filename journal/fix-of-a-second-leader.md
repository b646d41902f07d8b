# The true fix of a second leader was inconclusive

**Found by** an independent model tester of the daemons.

**How it showed.** One of two raftkv builds lost its vote in a power loss, and a term had two leaders. With that build fixed and the correct one unchanged,
the finding stayed `inconclusive`: "the finding names old, whose build is unchanged".

**Cause.** Any voter can be at fault for a second leader, so the finding names all builds. The test of a fix took each named build for faulty.

**Fix.** If the violation has other suspects, one changed build suffices, as with the builds of an upgrade. The reruns and timing variants then decide,
and they include the unchanged build.

**Cost.** None.

**Test.** `test_fix_of_one_of_the_alternative_suspects_of_a_violation_is_fixed`.
