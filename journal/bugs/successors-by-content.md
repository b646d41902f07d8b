# Client names and `release_of` decided `fixed`

Date: 2027-01-09

Superseded by [test-of-a-fix.md](../decisions/test-of-a-fix.md).

**Found by** an independent model tester of the verdicts.

**How it showed.** A finding was `fixed` and the release `clean` while the faulty file was still in it as `c-previous`; under the name `c-old` it was `blocked`. With a correct fourth
client named `besu`, an unfixed rebuild was `fixed`; with the name `teku` it was not.

**Cause.** `release_of` is part of a digest, so the file was not recognized, and a build with a known name was tried in no other role. For an unknown name, the first in
alphabetical order counted as the successor.

**Fix.** `triage/lineage.py` compares files. A build with the suspect's file is its successor, and so is every new file that is not over four times as similar to another old build.
Similarity is a MinHash of the runs of at least 8 nonzero bytes. Between the bundled C, Go and Rust builds it is at most 0.004. A rerun has no old files, so there every build takes every role.

Without similarity, every rebuilt client would need evidence of its own, and three rebuilds of the faulty client could not be told from a release in which the other two adopt its behavior.

**Cost.** A rerun takes one run for each build of the campaign, instead of one. The further runs of a hit have no shadows where all builds are comparable.

**Tests.** `tests/gate/test_name_independence.py`, `tests/triage/test_fix_evidence.py` and `tests/triage/test_binding.py`.
