# The monitor accused the receiver of a harmless certificate

Date: 2027-01-09

**Found by** an independent model tester of the clients, runtimes and builds.

**Symptom.** One build omitted the redundant block from each entry of a certificate. An unmodified build verified the signatures,
finalized, and got a `finalize_quorum` violation.

**Cause.** The monitor derived votes from such entries only in injected messages. In a node's own message it counted only whole
votes.

**Fix.** If a check fails, the monitor asks the codec for the votes that the nodes' messages imply, and checks the run again with
them. Runs without a failed check cost nothing more.

**Test.** `test_receiver_of_a_certificate_without_redundant_fields_breaks_no_rule` in
`tests/tendermint/test_tendermint_adapters.py`.
