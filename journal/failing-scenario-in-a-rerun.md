# One bad scenario skipped the valid ones in its rerun

**Found by** an independent model tester of the interfaces.

**How it showed.** A stored scenario with an unknown client name failed its chunk on every later release. The waiver of that task gave `clean` on builds on which another scenario of the chunk diverges.

**Cause.** The `KeyError` ended the task, and a task had only one outcome for up to 32 scenarios.

**Fix.** An unknown name is now a rejected scenario. Each submitted scenario has its own rerun task, so even the loss of a worker costs only that one. If an executor fails or exits in a chunk of hits, the agent runs each hit alone, and submits those results before the failure.

**Cost.** More tasks for submitted scenarios, and a second run of each failed chunk.

**Test.** `tests/cluster/test_failing_reruns.py`.
