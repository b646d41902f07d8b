# One bad scenario skipped the valid ones in its rerun

Date: 2027-01-09

**Found by** an independent model tester of the interfaces.

**How it showed.** A stored scenario with an unknown client name failed its chunk on every later release. The waiver of that task gave `clean` on builds on which another scenario of the chunk diverges.

**Cause.** The `KeyError` ended the task, and a task had only one outcome for up to 32 scenarios.

**Fix.** An unknown name is now a rejected scenario. Each submitted scenario has its own rerun task, so even the loss of a worker costs only that one. If an executor fails or exits in a chunk of hits, the agent runs each hit alone, and submits those results before the failure.

**Cost.** More tasks for submitted scenarios, and a second run of each failed chunk.

**Test.** `tests/cluster/test_failing_reruns.py`.

## A hit that ended its whole worker

**Found by** the model that wrote the first fix, from its code.

**How it showed.** No agent was left to run the hits alone. After three failures the chunk was quarantined, and its waiver skipped up to 31 valid hits. Tasks that shared the worker each time were quarantined with it.

**Fix.** It replaces the agent's second run. After one failure of any kind, the next worker only returns the scenarios of the chunk, and each gets a stored task with its own failures and waiver. This includes regenerated hits. Among the tasks that were running on lost workers, a worker holds at most one. `CHECK_VERSION` is 2, so chunks that were quarantined earlier run again.

**Cost.** A bad hit ends four more workers before its quarantine. After the upgrade, builds that are not blocked repeat their rechecks and reruns. Earlier releases cannot read the new tasks.

**Test.** `tests/cluster/test_failing_reruns.py`, with a worker process that the hit kills.

That test once hung under load. Its idle poll stood for a second worker, so the confirmations of the last worker's finding waited for it. It now lists the builds as failed.
That change also gave each restart its own timeout. The whole test has its original 60 seconds again, of which it needs about 13.
