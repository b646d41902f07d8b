# Distilling a full corpus

Date: 2027-01-10

## Problem

At 64 MiB the corpus restarted empty. That lost the lifting attempts, the surveys and the rare parents. Every feature was then new again, so a fleet filled the next
generation within seconds with what the first minutes of any campaign find.

## Options

| Option | Outcome |
|---|---|
| A set cover, as in `afl-cmin` | An entry has only the features that were new, so no entry covers another. It would need a rerun of every scenario. |
| Keep only the best scenarios | The features of the others would be new again, and refill the corpus. |
| **Keep the best scenarios, the latest records, and the features of the other scenarios** | Chosen. A feature takes 9 bytes, and its scenario kilobytes. |

A scenario's value is the probability that it is chosen as a parent, for each byte. The new generation is a feed like any other, so a pinned version still means one corpus. A
coordinator writes it once, and a crash meanwhile leaves a smaller one. The hourly limit stays, since the log keeps every generation.

## Measurements

A campaign of 2.6 core-hours left a corpus of 37.7 MB, which was distilled to at most half. One unit of 6 seconds of ordinary scenarios then ran on each:

| Corpus | MB | Scenarios | Records | Entries that the unit added | Their kB |
|---|---|---|---|---|---|
| Full | 37.7 | 2,883 | 4,451 | 13 | 211 |
| Distilled | 9.5 | 874 | 4,451 | 18 | 234 |
| Empty | 0 | 0 | 0 | 130 | 1,101 |

With the corpus of one minute, all three grew alike, since most features were still new. To distill 64 MiB and encode the records takes a coordinator 0.3 s.
