# A run ended before the restart that its scenario asked for

Date: 2027-01-09

**Found by** a model developer, as a lead from reading the kernel.

**How it showed.** A submitted scenario crashed a node at the finalization of its last height. The node would have failed, or finalized
another value, at its restart, but the scenario gave no finding and no report.

**Cause.** A run ends once every honest node has finalized the last height, even if one is down.

**Fix.** If such a run is a submitted scenario, a rerun or part of a recheck, it is repeated with one more height, which that node has to finalize.
Waiting in the kernel would have changed the trace digests of stored bundles. The search does not repeat its runs, since it has the same crashes at lower heights.

The downtime ends a minute after the first run would have. An independent model tester of this change showed that a day of it, with 64 nodes, truncated the run and so forbade `clean`.

**Cost.** One more run, and in a rerun one with shadows. A stall of the longer run is ignored for a daemon, which can need another transaction,
and in a recheck, whose recorded genesis can fix the last height.

**Test.** `test_submitted_scenario_runs_until_the_restart_after_its_last_height`.
