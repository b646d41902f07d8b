# Explanations that marked the wrong step

Date: 2027-01-10

A model tester read the demo's 61 explanations at 7df98ba, and another followed one as a client engineer. Six showed the wrong step,
node or height. They had one cause: each part of an explanation chose its own evidence, by time in milliseconds.

| Symptom | Cause |
|---|---|
| The text accused node 3 at 400 ms, and the diagram marked node 4 at 1,380 ms | The text followed the violation, and the diagram the first deviation of any node. The builds had two bugs. |
| It pointed to a resend at 3,956 ms, not to the wrong prevote at 2,911 ms | A crash had cut the send from the step that computed it, and the trace dropped what a crash cuts off. |
| It accused a precommit that the timeline lacked, or a prevote at the wrong time (two cases) | The rule monitor assumes a node's own unsent vote if a quorum needs it, and then reported the rule that this assumed vote breaks. |
| A report of different values at height 4 had an empty diagram of height 5 | Only findings passed their divergence on, so the report was explained as a lag. |
| A failure's timeline ended 441 ms before it | The view hides a timer that causes no output, and a failed step has none. |

`explain/faulty_step.py` now turns the evidence into one step and one output, and every part takes it from there. A trace step has the
records that its crash cut off (`lost_outputs`), which tells a vote that was computed and lost from one that was never cast.

The monitor still reports the assumed vote's rule, and now says that it assumed it. Changing that rule would have changed the key of
stored reports, which then would no longer reproduce. For the same reason, a title can still say "after a restart" for a vote that was
computed before the crash. The line below it gives the right step.

`tests/cli/test_faulty_step.py` has the six cases.
