# The test of feedback passed by chance

**Found by** a model audit of the journal. It then failed once, which was taken for chance. Its replacement failed too, and the cause
was real: the [attribution of stalls](evidence-behind-a-hit.md) used up the bursts' budget. The table is from that state.

**How it showed.** `guided` had to have more hits than `unguided`, or twice as many, in 4 or 8 units. It had one or two, against none.

| Hits in 32 units | `guided` | `guided`, with a shared corpus | `unguided` |
|---|---|---|---|
| `quorum-two-f-plus-one` | 7 | 7 | 1 |
| `second-vote-after-restart` | 20 | 16 | 5 |

**Cause.** The claim is true, but the samples were too small. At these rates, each of the four cases fails for about one random stream in
four. With equal rates, it passes for 17 to 30% of them.

**Fix.** `quorum-two-f-plus-one` keeps its original bound, which caught the regression, and so still passes partly by chance. For
`second-vote-after-restart`, the original bound on 4 units fails. That case now adds units until `guided` leads by 6 hits, and fails
after 48. This would not notice a moderately lower rate, and the rate was not compared with that of the previous release.

**Cost.** Several times as many units for that bug.

**Test.** `test_feedback_finds_a_masked_bug_more_often_and_its_hits_replay` in `tests/search/test_search.py`.
