# A slow start-up removed every fault

Date: 2027-01-10

## Problem

A run of the search could take 8 seconds of work. A run that reached that limit was repeated for one more height, with only the rules that had
fired. Four Ethereum nodes need 9.3 seconds of work to start, so no rule had fired, and both scenarios that we observed ran without any fault. Nothing
counted the removed rules. A unit could also exceed its budget by only 15 seconds, so it never got beyond its first stage.

## Options

- **A higher constant.** 300 seconds was enough for four nodes, but the work of 16 nodes with 1,200 validators is already 147. A looping WebAssembly
  build would also have held each executor for minutes.
- **Leave out start-up only.** The rest of the shortest mixed run is 13 seconds, which is still above the limit.
- **Measure only after a run has been stopped.** A unit's result must not depend on what its executor ran earlier, so each unit would pay for the stopped
  run and the measurement. With three runs in a unit, that is most of its time.
- **Leave out start-up, and measure one run in each executor** (chosen). The work clock excludes the measured run, as it does any cache. A run may take
  eight times its work, because a run that ends in a stall is about four times as long. The limit grows with the square of the node count.
  The price is one run for each executor and set of builds: 150 core-seconds for Ethereum.

Only daemons are measured. A slow WebAssembly build must stay within the fixed limits, which keep its campaign close to its duration.

A run that is still stopped keeps the faults of its remaining heights, if none has fired. Every fault that is removed, reduced or never triggered
counts in `unfired_counts`.

## The gate

One fired fault in a whole campaign met the default minimum. A campaign is now `incomplete` if over three quarters of its scenarios had faults of which none
fired. A share of all rules would not do, because one long scenario can have hundreds of unfired rules. Scenarios that have no fault by design do not count.

With these limits, all 37 faults of a campaign of 10 Ethereum scenarios fired.

Tests: `tests/native/test_work_limits.py`, and `test_a_campaign_whose_faults_rarely_fire_is_not_clean`.
