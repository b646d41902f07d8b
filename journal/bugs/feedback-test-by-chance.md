# The test of feedback passed by chance

Date: 2027-01-09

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
`second-vote-after-restart`, the original bound on 4 units fails, because `unguided` now has a hit in its fourth unit. `guided` has one there, as before.
That case still demands a hit of `guided` in 4 units. It then adds units until `guided` leads by 6 hits, and fails after 48.
An independent model tester judged that this is not as strict, since it needs no early lead. The original bound therefore stays, as an expected failure.

The search did not get worse per unit, but a unit with this bug takes more work. These are seeds 0 to 47, without a shared corpus, one run each:

| Commit | `guided`: hits | Work | `unguided`: hits | Work |
|---|---|---|---|---|
| b9eb912 | 28 | 99 million | 8 | 87 million |
| ba1e568 | 27 | 127 million | 9 | 88 million |

**Cost.** Several times as many units for that bug.

**Test.** `test_feedback_finds_a_masked_bug_more_often_and_its_hits_replay` in `tests/search/test_search.py`.
