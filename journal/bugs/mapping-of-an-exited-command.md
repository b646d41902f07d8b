# The mapping of a command outlived its process

Date: 2027-01-09

**Found by** an independent model tester of the daemons and connectors.

**Symptom.** A `setup` or `query` command exited with a file mapped. The daemon's next write to that file failed with `EFAULT`,
or changed the memory of another node's process, which hid a divergence.

**Cause.** The file still updated the mapping, through a closed descriptor whose number could be in use again.

**Fix.** Closing a process removes its mappings from their files.

**Test.** `test_mapping_ends_with_its_command` in `tests/native/test_kernel_calls.py`.
