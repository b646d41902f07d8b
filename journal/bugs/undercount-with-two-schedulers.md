# A long campaign counted too few scenarios with two schedulers

Date: 2027-01-09

**Found by** a model review of the code. A test confirmed it: two alternating schedulers ran 30,000 scenarios, and 15,000 to 26,030 were counted.
The campaign then exceeded its scenario limit, or missed `min_unique_scenarios`.

**Cause.** Beyond 512 parts, a block kept only the first and the last part of each scheduler, and of overlapping ranges only the largest counted.
The ranges of schedulers that take turns overlap without a common part.

**Fix.** A block has a bit mask of each scheduler's parts. Each repeated part subtracts the size of that scheduler's largest part in the block,
so the total is never too high, and does not depend on the order of the records.

**Cost.** One bit for each part and scheduler, in blocks that several schedulers share. The mask of any other complete block is empty.

**Tests.** `test_alternating_schedulers_count_each_part_of_a_long_campaign_once` and `test_repeated_parts_of_unequal_sizes_are_never_overcounted`.
