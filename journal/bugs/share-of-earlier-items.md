# The search around earlier items took 23% of a campaign

Date: 2027-01-10

**How it showed.** On 32 real workers, the stage `regressions` took 11,634 of the 50,700 CPU seconds of a fix's search. It should take 5%.

**Wrong guess.** The stage picks its items evenly, so a large one seemed to be the cause, and an estimate from nodes and heights the fix. With an item of 24 nodes
and 89 heights and no faults, the stage took 3.0%.

**Cause.** One item of that campaign was a report with 733 rules, whose run takes 3.1 million units of work: a whole unit's budget, and eight times that estimate.
A stage gets at least one run in its units, the run was repeated for its report, and the large stage then had to catch up with its own minimum share. Units are pure, so
none can carry that debt to the next.

**Fix.** Each unit draws a work limit for its variants: 150,000 divided by a uniform random number. A variant of `n` times that minimum completes in one unit of `n`, and is
abandoned in the others. Its mean cost is logarithmic in `n`, and no item is left out. Daemons keep their own limit, which is relative to an ordinary run.

| Items, on the correct Nerova clients | Share before | After |
|---|---|---|
| Seven small ones and that report | 35.0% | 4.6% |
| Only small ones | 3.7% | Not measured; their runs are below the minimum |

These are CPU times of 8 and 16 units with the stage and 3 without, weighted as in a campaign, once each.

**Test.** `test_variants_of_an_item_that_costs_a_whole_unit_take_a_fraction_of_one` in `tests/triage/test_accepted_fixes.py`.
