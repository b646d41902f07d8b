# Edited messages at a daemon's send function

Date: 2027-01-10

## Problem

A daemon's connections are opaque, so a Byzantine daemon could only run twice or lose its disk. Four of the public CometBFT advisories in a first
study need a message that no correct node sends. Campaigns of 399 scenarios missed the two crashes among them. A prototype that dropped and
enlarged each of 87 fields in turn found both in 113 core-seconds, on the variant with vote extensions, where 300 scenarios of random edits found neither.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where to edit | At the send function, which sees whole messages before any encryption | Terminating the transport needs each handshake, cipher and framing in Python. A hook at the signer sees other bytes than those sent. |
| Executing the replaced instruction | Restore it, single-step, and insert the breakpoint again: two round trips for any instruction | The prototype emulated `push rbp`, which C and Rust functions need not start with. |
| Whether a hit is hidden | It counts as a call, and a hook exists only while a rule is active | A hidden hit lets a loop that sends without a system call escape the limit of calls. |
| Field names | The description has the .proto text | The prototype had no schema. It could not see fields that are zero, told bytes from messages by trial, and had numbers as paths. The protobuf library needs `protoc`, and refuses out-of-range values. |
| Receivers | A chain of offsets to the descriptor, which a trial checks | Searching the memory near the connection for an address needs no offsets, but a connection also reaches every other peer. Not tried. |
| Repeating | A hook at the return address calls the function again | A false return address breaks Go's stack traces. Go can move the stack during the call, so a frame is identified by its goroutine and its distance from the stack's end. |
| Delivery of a rule | As an input at its trigger | In the genesis it could not start at an event, and would change the start-up that runs share. |
| An edit on an honest node | It has no effect, and only a scenario file gets an error | The minimizer and the search change `byzantine`, and would store scenarios that no longer decode. |
| Dividing the sweep | Corpus records of the surveys and attempts, and a random choice among the rest | Units know no index of their own, and a fixed order would make concurrent units repeat each other. |

One run tries one edit on each of three receivers. Two edits for one receiver would hide each other, since it disconnects at the first invalid message.

## What failed

- The first sweep treated all fields alike. Fields of block responses are the majority, need a crash in the scenario, and have one receiver, so a
  campaign spent most of its first pass on them. Fields that only faults bring out are now one pass behind.
- That first campaign found a panic in block sync instead, which 0.38.22 fixed by its changelog (https://github.com/cometbft/cometbft/pull/5629). Its message quotes a hash,
  which was part of the report's key. Each minimization gave further reports, 12 within minutes, and the search never resumed. Keys now mask hashes.
- A release in which the edited field had another name passed the test of a fix, because the rule still fired. The run must now make the same edits.

## Measurements

Each line is one run, on a machine with more runnable processes than cores.

| | Result |
|---|---|
| ASA-2024-011, `python -m benchmarks.score real`, seed 1, 2 jobs | Saved at 846 core-seconds. Its minimized form is one rule that adds 1 to the validator index. |
| ASA-2025-003, likewise | Saved at 364 core-seconds |
| Replays of the two reports | 100 of 100 each |
| Edits in the sweep of 0.40.1, with three variants | 379, 660, 816 and 208 in the four rounds |
| The first round, with the 12 surveys | Under 180 runs and 173 core-seconds |
| The stage alone on 0.40.1, without triage | No failure, violation, stall or divergence in 420 runs and 625 core-seconds, which covered the first round and nearly all of the second |

The campaigns take longer than the prototype because the stage has a quarter of the search, the search half of the CPU time, and the description three variants.

ASA-2025-001 and ASA-2025-002 are not in the set `real`. By their advisories, a node fails to sync or the network stalls, and the set has only forks,
crashes and lost writes. No scenario for them was tried.
