# A rerun invented a downgrade, and blocked correct builds

Date: 2027-01-09

**Found by** an independent model tester of the verdicts.

**How it showed.** `c-next` had `release_of = "c"` and a new disk format, with `upgrades = [["c", "c-next"]]`. The rerun of an earlier upgrade scenario restarted
`c-next` into `c`, which cannot read its files. The unmodified `c` got a finding.

**Cause.** A rerun took each `release_of` build for the older one, because it did not know the campaign's `upgrades`.

**Options.** A rerun belongs to a set of builds, so passing it one campaign's `upgrades` would make the verdict depend on the order of campaigns.

**Fix.** The `upgrades` into a build are among its settings, like `release_of`, and a rerun uses those pairs. They override
the old names, which alternating releases can swap. Without any pair, the
[omitted upgrade](omitted-upgrades.md) forbids `clean` until it is waived.

**Cost.** A build that is the target of an upgrade gets another digest, so such a campaign file has to be started again.

**Test.** `test_rerun_upgrades_only_between_the_same_names_or_as_declared` in `tests/search/test_upgrades.py`.
