# A hash decided which of two daemons a finding named

Date: 2027-01-09

Partly superseded by [blame-by-evidence.md](../decisions/blame-by-evidence.md).

**Found by** an independent model tester of the daemons.

**How it showed.** One of two builds had wrong execution results. For two of three amounts of the error, the finding named only the correct build. A revert was then
`inconclusive` with the reason that this build was unchanged.

**Cause.** Of sides with equally many builds, attribution took the first, and sides are sorted by value.

**Fix.** For daemons, the finding names the builds of all those sides. Its fix needs a successor of each, as that of a report with several suspects does.

A model tester of this change got a wrong `fixed` with packed Python daemons. A second faulty release resembled both old ones equally, and passed for the successor of the
removed correct one. Equal similarity now shows no descent (`test_build_that_resembles_both_suspects_equally_is_no_successor_of_the_removed_one`).

**What remains.** A fix is `inconclusive` if the build resembles the other one at least as much as its predecessor, as after a revert
(`test_revert_of_one_of_two_disagreeing_builds_is_fixed`, an expected failure). From outside it equals the removal of the
correct build in favor of a second faulty one. Packs are [compared by their files](similarity-of-packs.md).

**Cost.** Such a finding has another signature, so a bug that an earlier release of forkhunt stored gets a second finding if it recurs.

**Tests.** `test_difference_between_two_builds_names_both`, `test_finding_that_names_both_builds_needs_a_successor_of_each`.
