# A history test went on without its precondition

Date: 2027-01-10

**Found by** CI at e00db23f, beside three demos: `test_broken_variant_is_caught[answer_from_cache-...]` saw no `stale_clean`. The checker caught that variant as a `minority_read`.

**Cause.** The fault `stale_coordinator` needs a coordinator that has answered `clean`. It waited 30 s for that answer, and then went on without it, which is meant for real builds.
With fake builds on two idle cores, the answer took 1.3 to 2.2 s. On one core of a loaded machine, it took 3 to 35 s in five runs. The campaign's first unit waits for
the reruns that its builds owe, and the load adds hits of its frequent bug at a fixed rate in wall time. The verdict needs those reruns in any case, so the order is no fault of the scheduler.

Reading the test showed a second way to fail, which no run has had. A fake latent bug fired in one scenario of 100,000, so one of the several hundred reruns could block the builds before they were `clean`.

**Change.** With fake builds, the fault now requires `clean`, within the timeout of 180 s that all other waits have. A fake latent bug shows only in its witness. The first workload of the long form has real builds, and is unchanged. The second has fake builds, so both changes apply to it.
