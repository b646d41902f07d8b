# The subjects of waivers hashed English messages

Date: 2027-01-10

The subject of an `inconclusive` reason was a hash of the engine's sentences, and the gate compared one of them with a constant. Rewording a message,
or adding a count to it, would have invalidated every stored waiver as soon as the checks ran again. The new test of a fix rewords all of them.

Results now store codes, and a subject hashes the codes, the clients and the keys. Counts are for display only.

A table from old sentences to new codes cannot keep old waivers valid: the new test gives other reasons for the same builds. But the old sentences
are still in the old records. The reducer keeps them by item and `check_version`, and the gate computes the subjects of each release from them:

| Release | Subject for a finding | Subject for a report |
|---|---|---|
| bd9548c | Builds, finding, all sentences | None |
| b9eb912 | The same | Builds, sentence |
| 7df98ba | The same, or `untestable` | Builds, sentence, report; or `untestable` |

If waivers covered every reason of the latest release that had any, they cover the new reason of that item on those builds. They do not cover a form
that was saved later. `tests/cluster/test_stored_waivers.py` restores a backup that each of these commits wrote.

An item that the old test called `fixed`, and the new one calls `inconclusive`, has no waiver. It needs one closure.

The real data directory of 7df98ba showed a second way to lose a waiver. The repeated checks found a stored deviation again, now as a tie and with a longer message, so it
got a new id. An occurrence with the fingerprint of an old report is now that report, and any other tie is compared with the old report of its symptom.
