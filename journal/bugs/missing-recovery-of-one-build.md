# One build's halt after a restart named every build

Date: 2027-01-09

**Found by** `test_search_reports_a_broken_build`, with `halt-after-restart`.

**How it showed.** Beside the right report, a second one said that C, Go or Rust never recovers. Only C was broken.

**Cause.** The experiments that name a build ran only on the full scenario, where they were inconclusive. The reduced scenario, with
only the transient faults, was then attributed to all builds without them.

**Fix.** They run on the reduced scenario too. If they name one build, the stall is specific to it. Both outcomes block.

**Cost.** One more set of experiments for each such stall.
