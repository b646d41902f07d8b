# The minimums in `[gate]` counted repeated units, pruned results and transactions

Date: 2027-01-09

**Found by** independent model testers of the cluster and of the daemons, as leads. Tests confirmed each.

| How it showed | Cause | Fix |
|---|---|---|
| Two schedulers issued the same seeds, and the campaign met `min_fired_faults` and `min_compared_heights` with half of the search. | Only the unique scenarios went through the [counter of distinct parts](undercount-with-two-schedulers.md). | The faults and each build's heights have such a counter too. |
| A daemon that answers `pruned` for all execution results met `min_compared_heights`, although no result was compared. | A decision without results counted as a compared height. | A height counts only for builds that gave their results. |
| A model tester of the verdicts got `clean` with 239 faults and `min_fired_faults = 1000`. | The 901 `submit` rules, which are transactions, counted as faults. | The gate, its Markdown report and the dashboard omit them. |

**Cost.** A campaign's state has one more counter for the faults, and one for each build. The status still shows the totals of all runs.
A build that retains no results needs a description without `query.results`. Stored statistics keep their pruned heights.

**Tests.** `test_repeated_seeds_count_once_toward_each_minimum`, `test_transactions_are_no_faults` and `test_height_whose_results_are_pruned_does_not_count_as_compared`.
