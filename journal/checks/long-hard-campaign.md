# One long campaign on the hard bugs

Date: 2027-01-10

All 16 bugs of the hard set were planted at once, at bc4d1f91 before its rebase. The campaign ran for 54 minutes on four executors of a loaded machine, and its tasks took 2.6 core-hours. The
plan was 16. The command was `python -m benchmarks.score hard --jobs 4 --core-hours 3.9`. Its last step, the labelling of unsaved hits, was stopped, so the findings were labelled from their bundles by the same rule.

```mermaid
xychart-beta
    x-axis "Core-seconds of completed tasks" [0, 75, 150, 300, 600, 1200, 2400, 4800, 9483]
    y-axis "Bugs saved" 0 --> 16
    line [0, 1, 3, 6, 11, 12, 12, 12, 12]
```

The twelfth bug was saved at 642 core-seconds, and the other 93% of the campaign added none. It had 41 findings before merges.

To explain the others, the campaign's 73 report bundles ran with each bug alone:

| Bug | Blocking reports whose scenario shows it | Why it has no finding |
|---|---|---|
| `signatures-verified-by-sum` | 3 deviations | Its wrong vote is seen, but was not lifted to a saved fork. Alone, it forks within 40 core-seconds in 3 of 6 trials, so the other bugs probably hide it. |
| `signer-index-unchecked` | 1 client failure | A fork depends on the layout of memory, and no generator draws those bytes. Alone: 0 of 6. |
| `snapshot-stakes-skipped` | 2 violations, 1 client failure | A fork depends on how the misread bytes decode. Alone: 0 of 6. |
| `snapshot-misses-replaced-member` | **None**, and none of the 244 candidates | It needs a change of the validators that keeps the total power, in a snapshot from which a node restarts. Alone: 1 of 6. That the other bugs hide it is a guess. |

The corpus reached 37 MB. Set E, at 3b474cef before its rebase, saved 26 of 30 in 1.3 core-hours on three executors. It missed `chunked-hash-skips-full-last-chunk`,
`recovery-resumes-at-locked-round`, `replay-appends-messages-again` and `reproposal-overwrites-locked-round`.
