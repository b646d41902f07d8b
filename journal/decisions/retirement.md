# Sets of builds retire

Date: 2027-01-10

## Problem

Every stored set of builds had to check the evidence of every other, for ever. At 7df98ba one new finding added 1,000 rechecks on 1,000 stored sets, and turned each
`clean` into `incomplete`. A set took 0.35 MiB of every coordinator with 300 findings, and a campaign of 72 hours keeps about 27 MB of seed counters besides.

## Design

`CampaignRetired` and `CampaignRevived` are grow-only, and each has a revival count. Builds are retired while all campaigns on their digests are. A campaign that starts
concurrently is not retired, so it keeps its builds active in every order of the records.

A retired set reads `incomplete` with a reason that has no subject, or `blocked`. It gets no recheck or rerun. Its issued units and its triage go on, because their findings
concern other builds. Once those end, `state/retirement.py` compresses its bulky fields into one blob. Any record that names the set opens the blob first.

| Option | Why not |
|---|---|
| Drop the rechecks and the cursor at the retirement | A completion that is concurrent with a retirement and a revival would count on some coordinators only. Their verdicts would differ for good. |
| Page whole sets out of the tables | Every scan for a report, an occurrence or a build would have to load them. What remains of a set is a few kB, and pull requests are no sets. |
| Keep the last verdict, marked as old | A job that reads only the exit code would get a stale `clean`. |

## The default

The scheduler retires a set once 16 active sets of its protocol have started after its last close or revival. No verdict depends on that rule: it only writes the record.

| Rule | Why not |
|---|---|
| An age in days | A wrong clock would retire the current release, and a quiet project would lose verdicts that cost nothing. |
| No query for some time | Queries are reads, which no coordinator shares with the others. Storing them would make the gate write. |
| The newest 16 sets | In a burst of 48 campaigns, the first 32 would retire before anyone could read their verdicts. |
