# A report lost its simulator version in the test of its fix

Date: 2027-01-10

A recorded run travelled as three arguments, and the simulator version had a default. The test of a report's fix omitted it in all three calls, and so
did `replay` for a report's bundle. A daemon's report of version 1 then ran with today's system calls, and could read as not reproduced. This was found
by reading the code. No stored report is known to have been affected.

`apply_recorded_inputs` now takes one `RecordedRun(scenario, inputs, simulator_version)`, which has no defaults. A report without a stored version is
of version 1. `test_report_runs_under_its_recorded_simulator_version` checks that the version arrives.
