# Evidence that a task had, and the log never got

Date: 2027-01-09

**Found by** reading every place between a run and the submitted result. A model audit of the code found the last row.

| How it showed | Cause | Fix |
|---|---|---|
| A task saw a divergence, and then raised, for example at an unsupported system call in another run. Only a waivable failure remained. | An exception discarded the task's result. | The worker submits the candidates, reports and unchecked scenarios so far, and then the failure. |
| Of a unit's parts, only the last report of each key was stored. | `merge_parts` took equal keys for duplicates. | It keeps every distinct report. |
| The experiments of an analysis were not kept if its hit came from a rerun. | Two build sets would otherwise rerun each other's hits forever. | They are kept if the analysis adds a form of a finding, which happens only a few times. |
| Later builds were `clean` although the second release had discarded hits beyond 1,000,000. | The count was only shown. | It is the waivable reason `dropped_hits`. |

An executor that dies or hangs still loses what its task had seen. The task runs again, and then forbids `clean` until it is waived.

**Cost.** A data directory with dropped hits needs one more waiver for each release.

**Tests.** `tests/cluster/test_partial_results.py`, and `test_task_that_raises_still_has_its_observations` in `tests/simulator/test_masked_evidence.py`.
