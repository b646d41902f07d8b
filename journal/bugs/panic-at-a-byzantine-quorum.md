# Unmodified CometBFT got a blocking report after a buggy release

Date: 2027-01-09

**Found by** a model developer who checked true fixes on Tendermint.

**How it showed.** A campaign on a faulty CometBFT stored the failure "+2/3 prevoted for an invalid block". Its rerun made the unmodified
release `incomplete`. One Byzantine node had 33 of 34 stake.

**Cause.** CometBFT panics there by design. The script stages ignore such a stop, but the sink reported it in any other run. The scenario
has votes of a node that it no longer has, so a minimization had probably removed the honest nodes.

**Fix.** If the Byzantine nodes alone are a quorum, a failure is not reported when all of these hold: the protocol does not prescribe outputs,
the node no longer fails once the honest nodes have most of the stake, every other release of that client fails too, and no user submitted the scenario.

**A failure that needs its stakes** was dropped too, since that experiment changes them. A model developer suspected this, and an overflow of the total power
showed it. A second experiment now keeps the stakes, and makes Byzantine nodes honest until the rest are no quorum. The failure counts if either shows it.

**Cost.** A real failure that only such a run shows is missed. A report that an earlier release stored still needs a waiver.

**Tests.** `tests/tendermint/test_byzantine_quorum.py`, `tests/simulator/test_stake_dependent_failures.py`.
