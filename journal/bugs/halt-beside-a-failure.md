# One build's failure excused the halt of the other

Date: 2027-01-09

**Found by** an independent model tester of the verdicts.

**How it showed.** With two builds, one transaction made Go panic and C halt, without any fault. Only the panic blocked, and its waiver gave `clean`.

**Cause.** A halt without faults blocked only if another build finished, or every build halted. A failure was neither. And if each build either
failed or had a known stall, a stalled run with a failure was dropped.

**Fix.** A build that fails counts as one that does not go on. In the second case, the run is repeated without the failing builds, and examined as usual.

**Cost.** One more run in the second case.

**Test.** `test_failure_of_the_only_other_build_does_not_excuse_a_halt`.
