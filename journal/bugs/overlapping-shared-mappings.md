# Two shared mappings of one file differed

Date: 2027-01-09

**Found by** an independent model tester of the daemons and connectors.

**Symptom.** A daemon stored a value through one mapping, read the old one through another, and diverged without faults. With two
writable mappings a store was lost.

**Cause.** Each mapping was a copy, which only system calls brought up to date.

**Fix.** Overlapping shared mappings of one process map the same region of a file in the host's memory. Refusing them would have
stopped programs that map a growing file again before they release the old mapping. Single mappings stay copies, whose holes take
no memory.

**Test.** `check_overlapping_mappings` in `tests/native/programs/kernel_calls.c`.
