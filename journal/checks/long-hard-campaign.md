# One long campaign on the hard bugs

Date: 2027-01-10

All 16 bugs of the hard set were planted at once, at e00db23f. The command was `forkhunt run --jobs 12 --core-hours 16 --seed 1`. The machine's load was up to 200 on 32 cores, so
the campaign was stopped after 111 minutes, when its tasks had taken **12.6 of the planned 16 core-hours**. Its findings were labelled by the rule of `benchmarks.score`.

```mermaid
xychart-beta
    x-axis "Core-seconds of completed tasks" [0, 300, 600, 1200, 2400, 4800, 9600, 19200, 45266]
    y-axis "Bugs saved" 0 --> 16
    line [0, 6, 11, 12, 12, 13, 13, 13, 13]
```

Twelve bugs were saved within 653 core-seconds, and `vote-height-unchecked` at 4,416. It had 55 findings before merges. The 20 after the last new bug were all of known ones.
Triage took 21% of the first 2 core-hours. Of 8,147 units, the median took 4.3 s, 1% took over 18 s, and the longest 61 s, nearly all of it in `counters`.

To explain the others, its 346 reports and 959 candidates ran with each bug alone. No candidate diverged with any of them.

| Bug | Blocking reports of its client that show it | Why it has no finding |
|---|---|---|
| `signer-index-unchecked` | 2 client failures | A fork depends on the layout of memory, and no generator draws those bytes. Alone, it forks in 0 of 6 trials of 40 core-seconds. |
| `snapshot-stakes-skipped` | 1 violation, 1 client failure | A fork depends on how the misread bytes decode. Alone: 0 of 6. |
| `snapshot-misses-replaced-member` | **None** | It writes a wrong last field into the C client's snapshot. `snapshot-stakes-skipped` makes that client misread every field after the stakes, which come earlier, so it probably hides this bug. That follows from the patches, and no run tested it. Alone: 1 of 6. |

## An earlier, shorter campaign

At bc4d1f91 before its rebase, 2.6 core-hours on four executors saved 12, the last at 642 core-seconds. It missed the same three, and `signatures-verified-by-sum`, which
had three blocking deviations. The later campaign saved that bug first, so its miss was chance, and no other bug hides it. The labelling of unsaved hits took over 10 minutes on three cores, and was stopped.

Set E, at 3b474cef before its rebase, saved 26 of 30 in 1.3 core-hours on three executors. It missed `chunked-hash-skips-full-last-chunk`,
`recovery-resumes-at-locked-round`, `replay-appends-messages-again` and `reproposal-overwrites-locked-round`.
