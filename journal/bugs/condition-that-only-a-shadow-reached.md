# A condition that only a shadow reached held a true fix

Date: 2027-01-10

## Symptom

One of 18 demos at e00db23f ended `incomplete` on the correct builds. A deviation of C from Rust was `untested_trigger`, for `expire_timer`.

## Cause

The node of that deviation ran the Go build, which had accepted a forged batch and started the timers of the next height. Its shadows get the
same timers. The C shadow ignored one that it had not set, and inverting that comparison removed the deviation. So it was a trigger.

No cluster of correct builds delivers such a timer, so the search could not take that result in 30 seconds, or ever. The kind is wider than timers: the old
run has inputs that only the bug of another old build produces, while only runs of the new builds counted as tests of a trigger.

## Fix

If the shadows show that the faulty step is corrected, that run counts as a test. Each successor has then had the inputs of the old run, and passed them.

| Option | Why not |
|---|---|
| Leave out what only shadows reach | For a deviation of a shadow, that includes the bug's own trigger. |
| Count the shadows for every kind of evidence | A shadow that has left the old run can take the trigger, and nothing judges its outputs. |

An item whose evidence is hits can still need a closure for such a condition. The test is `test_condition_that_only_another_old_bug_reaches_...`.
