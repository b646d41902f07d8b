# Check of waivers, closures and hidden details

Date: 2027-01-10

The checked commit is 858a3f3c. The checker had not written it. Unless a row says otherwise, the runs used the fake engine on a real cluster.

| Entry | What ran | Result |
|---|---|---|
| The waiver of a failure covers no second bug | Its property test, with `similar` changed back to `covered` | The test fails without the fix. |
| Subjects of waivers hash codes | The wording test with a subject that hashes text; the backups of bd9548c, b9eb912 and 7df98ba without the lookup of old subjects | All 4 cases fail without the fix, and pass with it. |
| Stored data opens whole | The stored data directories and backups. With real builds, 7df98ba also wrote a new cluster with a trap, a waiver and a backup. | It opened with the same ids and waiver, and was `clean`. `cluster restore` accepted the backup. |
| One closure holds for later releases | Two of its tests, with inheritance removed | All 4 cases fail without the fix. |
| A closure covers no item that reproduces | Real builds: the trap in a rebuilt file. Fake engine: a remaining symptom, an unchanged file, a returning symptom, a restore, two branches. | The rebuilt file blocked, and `close` was refused. The other five gave [a wrong result](../bugs/closures-that-gave-a-wrong-clean.md), and are fixed. |
| A closed bug that returns blocks | Real builds at e2f48cb7: a finding in `c` was closed, and its rebuilt file came back as another client. | The release in between was `clean` and listed the closure. The returning one was `blocked`, and the next one needed a new decision. |
| Closures after a restore or in another record order; closing by a reader; closures in text, Markdown and JUnit | The existing tests, and a limited reader on the real cluster | They pass. The reader is refused. |
| CI logs describe no bug; a limited reader gets no location of another client | `test_hidden_details.py` on 7df98ba | All 7 cases fail there. Five of them fail on the leaked text. |
| The other routes of a limited reader | Every route was read. Builds, recordings, coverage and the timeline were requested; on the real cluster, `findings`, `gate` and `coverage`. | One leak, now fixed: a suspect's own evidence had the switches of its imitations in other builds. |
| A tie follows the builds that differ | Three builds, each rebuilt in turn | Correct. It had no test, and now has one. |

Also fixed: a logged `inconclusive` reason had raw codes; a report's page said "not a divergence" although its scenario can diverge; `--data-dir --help` named a directory.

## Not checked

- Explanations in the dashboard were only read. They use the restricted bundle, so they list no other client's location. But they run the builds on the reader's machine,
  so they show the backtrace of any build that fails in that scenario.
- No real engine produced `same_symptom`, `unchanged_culprit` or an inherited fix across declared releases here. No daemon ran.
- The real campaign on the fixed builds had no open item, but was `incomplete`: of its 3 scenarios, 2 were unique, below the default minimum of 3.
