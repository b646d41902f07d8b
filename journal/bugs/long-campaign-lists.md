# Many build sets made `gate FILE` unavailable, and delayed every verdict

Date: 2027-01-09

**Found by** the model that checked a tester's lead about lists beyond 1,000 items. The API, the commands and the gate's reports were right with 1,050 findings,
1,050 reports, and 1,050 campaigns on one set of builds.

**Cause.** A campaign's status visits every build set, so the list of all campaigns is quadratic. A coordinator computed it without serving anything else, and
a hedged request did so on all three. `gate FILE`, `campaign list`, each refresh of the dashboard and each scrape of the metrics asked for it.

**Fix.** The list and the metrics are computed in steps, each after a read of the log. `gate FILE` asks only for the campaigns on its builds, the commands read
pages of 20, and the dashboard reads the latest 50 and the one in its URL.

One run each, with 501 build sets and separate processes, on 4 busy cores:

| | Before | After |
|---|---|---|
| `gate FILE` | `unavailable` after 6.0 s | Its verdict in 0.7 s |
| Slowest `GET /v1/gate/CAMPAIGN` meanwhile | 5.3 s, and one refusal | 0.25 s |
| `campaign list` | 5.3 s | 10.7 s |

**Also fixed.** The dashboard took the verdict's first 100 findings for all. A report with the cause of a later one counted as another bug to fix.

**Cost.** The dashboard's menu omits older campaigns. `campaign list` and a scrape of the metrics still take quadratic time: about 1.4 CPU seconds for 300 build sets.

**Tests.** `tests/cluster/test_campaign_list.py` and `tests/web/test_long_lists.py`.
