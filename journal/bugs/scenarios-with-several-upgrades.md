# Reruns mishandled scenarios with several upgrades

Date: 2027-01-09

**Found by** an independent model tester of the verdicts.

| How it showed | Cause | Fix |
|---|---|---|
| A finding that needs the upgrades of two clients was `fixed`, and the release `clean`. | Each variant kept one upgrade, and the test took the union of all variants. | A binding gives each upgrade a pair of its own client. One variant must have them all. |
| A node that upgrades twice lost its second upgrade, and an unfixed trap was `clean`. | Its rules could fire in any order, which needs a downgrade that no campaign declares. | `finalize` triggers have a known order. With other triggers, the whole scenario runs as a [trial](omitted-upgrades.md). |
| The search around that scenario ran the downgrade, and blocked correct builds. | It was allowed every pair that any order can have. | The search and timing variants get only the consecutive pairs. Minimization adds no pair. |
| With three releases of a client, correct builds got `rejected`. | A build with the file of the newest old release was no successor of the two older ones. | The `release_of` and `upgrades` of the old campaign say which old builds are one client's. |
| A stored downgrade was replaced by the declared upgrade, and a release that forks in it was `clean`. | Any declared pair of the client passed for it. | If the old campaign declared other pairs, or its `release_of` shows a downgrade, the new ones are reversed or chained in the same way, as a trial. A finding that needs such a pair is `inconclusive` until it is declared. |

With other triggers than `finalize`, bindings, substitutions and minimization still had the downgrade, as the retest showed. They now keep such a
chain only unchanged (`remove_added_upgrades`).

Ordering all triggers by height was not safe: a node can send a message of an old height at any time, or never.

**Cost.** Further variants for each scenario with an upgrade. One with over 256 combinations of pairs counts as unchecked.

**Tests.** The last eight in `tests/search/test_upgrades.py`.
