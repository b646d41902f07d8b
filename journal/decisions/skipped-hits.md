# New builds skip most hits of a retired frequent bug

Date: 2027-01-10

It narrows [dropped-untested-hits.md](../bugs/dropped-untested-hits.md).

## Problem

Each campaign with a frequent bug keeps 100,000 hits, and every later release reran them: 4.3 core-hours for each campaign, 121 after a year, and no end.

## Options

| Option | Result |
|---|---|
| Drop all old hits once a release has passed them | No. A branch that lacks the fix of a masked bug would be `clean`, although a stored scenario diverges on it and nobody has accepted that. |
| Keep fewer than 100,000 | No. The first fix needs them: one hit in ten had a second bug. |
| Skip them only where an admin has waived `omitted_hits` | Chosen. Those hits are a sample already, of billions in 72 hours. |
| Derive the exemption from the state | No. A revival or a late record would change what builds owe, and the index of open segments assumes that it only shrinks. |

New builds skip the hits from index 1,024 on of a segment if all of these hold when their first campaign starts:

- The segment's origin has omitted hits, and that is waived.
- The origin has retired. By default, 16 later sets of builds have then rerun it, so the first `clean` one need not be the fix. It could be a maintenance branch without that code.
- An active release is later than the origin, has been `clean`, is not blocked, and has run or skipped those hits. An earlier release lacks the new code, and a blocked one can mask them again.

`CampaignStarted` stores the ranges, so every order of the records gives one state. Without such a release, the next one reruns everything once.

## What it does not change

The release that first fixes a frequent bug still reruns all its hits. That is the 28% of the first 13.5 core-hours on 320 real executors, and it is 5% from 90 core-hours on.
Spending less would give up the guarantee that those hits exist for. The hits of a set that has omitted none stay for ever, and cost at most what their search did.

The figures are in [costs-against-age.md](costs-against-age.md#final-figures).

The first version visited every active release at each campaign's start, even if no hit could be skipped. `test_costs_do_not_grow_with_the_stored_build_sets` caught that.
