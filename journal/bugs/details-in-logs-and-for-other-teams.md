# Descriptions of bugs reached CI logs and other teams

Date: 2027-01-10

## CI logs

`gate` printed the message of each blocking report, and only SECURITY.md warned of that. Failures of tasks and the reasons of waivers describe bugs too.

| Output | Decision | Why |
|---|---|---|
| `gate` and `campaign`, text and JSON | Details only in a terminal, or with `--details` | Release scripts log both formats. The JSON keeps every key. |
| `--junit`, `--markdown` | Details only with `--details` | CI systems publish these files, whatever stdout is. |
| `run`, text and progress | As `gate` | It is the gate of a pipeline without a cluster. |
| `run --json` | Complete | It is the only result once the cluster has stopped, and programs read its summaries and locations. |
| `findings`, `explain`, `replay` | Complete | Their only job is to describe a bug. |

A reason whose code is not on a list of harmless ones is hidden unless it has a `summary`, so a new kind of reason cannot leak by omission.
Testing the variable `CI` instead of the terminal was rejected: not every CI system sets it.

## Other teams

A reader limited to rust got `try_start_precommit_timer at consensus.c:196` on a report with several suspects. That was the location of a finding of c, which
the same reader was refused. Visibility was decided by item, but the cause of a tie lies in one build. The same held for four more fields: the function at the end
of a summary, the switches of the evidence, a code path, and `GET /v1/findings`, which showed the first occurrence instead of one that names the reader.
`http/access.py` now filters all of them, and bundles and explanations are made from its replies.

A team that may see an item can download its builds, and could locate the bug itself. That remains.
