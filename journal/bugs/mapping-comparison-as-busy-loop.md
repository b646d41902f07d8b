# The harness's own work counted as a daemon's busy loop

Date: 2027-01-09

**Found by** an independent model tester of the clients, runtimes and builds.

**Symptom.** A daemon that mapped an empty file of 64 MiB and logged 200 lines failed with `busy loop`, at a size that depended on
the host's speed.

**Cause.** The limit of 5 CPU seconds included the supervisor's comparisons of shared mappings with their files.

**Fix.** That time is excluded. A step may compare 128 GiB; beyond that, the run ends with an error that blames no client.

**Cost.** Such a step can take minutes.

**Test.** `test_comparison_of_a_large_mapping_is_no_busy_loop` in `tests/native/test_kernel_calls.py`.
