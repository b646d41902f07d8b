# Storage tests failed under load

Date: 2027-01-09

**Found by** the model that fixed storage, in runs with three tests for each core.

**Symptom.** `test_bit_rot_on_every_disk_is_repaired` timed out, although every entry was repaired.

**Cause.** A hedged request had started a second stream. A page listed streams in their order of arrival, but in the order of their ids after a restart,
and several tests compare pages.

**Fix.** A page is always in the order of the ids.

`test_write_fills_the_gap_of_a_lagging_node` failed through the same hedge: the lagging node rightly lacked the second stream. Its admin now uses
one coordinator, and its assertions are unchanged.

**Test.** `test_page_does_not_depend_on_the_order_in_which_streams_arrived`.
