# Every blocker has an owner and a next step

Date: 2027-01-10

## The problem

A trial of 0.4.0 as a release manager found the gate's output the main obstacle. A `blocked` verdict with bugs in three clients printed two bare ids,
and never named the third team. Just before this change, it printed eight ids for those three bugs. Only `report`, `inconclusive` and two other reasons had a command.

## The decision

The coordinator writes the owner, the action and the command into each reason, where it creates that reason. The text, both report files and the
dashboard only lay them out. The actions are fixed texts without any description of a bug, so redaction and limited readers keep them.

| Option | Why not |
|---|---|
| A table by code in each client | The right step depends on state. `open` needs workers, but needs an admin if the campaign has no limit. `quarantined` needs a retry, but another build if one cannot be loaded. |
| Drop the reasons with a repeated cause from the API | Scripts waive each `subject`, and links are guesses. So `same_cause_as` only marks them, and a waiver command names all of them. |
| Fold every linked report | A wrong link would hide a team's only line. A reason folds only under one with the same owner. |
| Steps that say `campaign start FILE` | The operator who retries another campaign's tasks has no such file. `campaign start` now takes an id. |

`tests/web/test_next_steps.py` creates 25 situations for the 17 codes. In each it reads the command from the page, runs it, and checks that the reason is gone.
Where the step is to fix a bug, it checks the exported bundle, and ends the reason with the offered waiver. Another test fails if the gate gets a code without a case.

## Names and revisions

A revision could have gone into the build's trailer, like `release`. It would then be part of the digest, and a rebuilt, identical file would lose its verdict.
Both labels are in a record of their own instead, with a sequence number, so concurrent starts agree in any order.

## The faults of the trial

Reproduced with the trial's two release candidates, on two executors.

| Fault | Before this work | Now |
|---|---|---|
| F4, exit codes | `--expect` worked, but `--builds go.wasm` said "not UTF-8" | It names `--build` |
| F6, a hidden team | Ids with clients, but no cause, and five reports beside their finding. `findings list` showed no report. | Three blockers for three bugs |
| F7, the estimate | 130 s with 167 s left, and it fell steadily. Only JSON had it. | `campaign status` prints it |
| F8, "no longer growing" | It stood beside new states. The Markdown report lacked the fixed findings. | "No new code in the second half", beside the line on states |
| F9, mixed protocols | Unchanged | Lists have one protocol, or name it |
| F10, no debugger | `forkhunt debug` existed, and its 12 tests passed | Unchanged |
| F11, six messages | One was fixed | All are. The first line of an invalid access is still `trap: unreachable`, because stored keys and waivers depend on it. The access follows on the next line. |
