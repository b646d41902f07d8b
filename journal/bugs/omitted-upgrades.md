# A rerun omitted its upgrade, and the gate said `clean`

Date: 2027-01-09

**Found by** the developers, as a cost of [an earlier fix](restarts-into-other-clients.md).

**How it showed.** A submitted scenario restarted a node from `c` into `c-2`. The next release had two new builds of that client, named `x` and `y`.
The rerun restarted the node into its own build, and the verdict was `clean`. A pair of another client also passed for the upgrade.

**Cause.** A restart without a known pair of builds became a plain one, and nothing recorded that.

**Options.** Running both directions, or any two successors, would restart a build on files that it need not read, and accuse correct builds again.

**Fix.** If two current builds are successors of the old pair by content, and no variant upgrades between them, the scenario counts as unchecked. That forbids
`clean` until [`upgrades`](invented-downgrade.md) gives the direction or the reason is waived. A finding is not `fixed` by another client's upgrade. A client with one build has no upgrade to run.

**That fix was too strict.** The script of an independent model tester has two unmodified releases of Malachite with `release_of`, which get new names
in each release. It expects `clean`, and got `rejected`. Its test asserted the same of correct builds, so that test was wrong.

**Second fix.** Both directions can run if the runs accuse nobody. Each possible pair gets a trial that the sink ignores, and only a trial with a problem gives `rejected`.
A build with an old file is taken to precede one with a new file, so the next release may have a format that the previous one cannot read.

**Cost.** Every rerun fetches the old builds. Two new, renamed builds of which only one reads the other's files need `upgrades` or one waiver.

**Test.** `test_omitted_upgrade_forbids_clean_unless_each_possible_pair_passes` in `tests/search/test_upgrades.py`, and
`test_submitted_upgrade_is_not_silently_omitted_on_renamed_builds` in `tests/gate/test_divergences.py`.
