# A better form replaced the listed one

Date: 2027-01-09

**Found by** a model audit of the documents.

**How it showed.** The height and scenarios of a listed finding changed, and no request returned the earlier ones.

**Cause.** Only the best occurrence was kept in the state.

**Fix.** Every saved occurrence stays readable by its id. The list still shows the best one: showing only the first lost six of 27 bugs (`signatures.md`).

**Cost.** A checkpoint holds every saved occurrence.

**Test.** `test_forms_that_a_better_one_has_replaced_can_still_be_read` in `tests/cluster/test_occurrences.py`.
