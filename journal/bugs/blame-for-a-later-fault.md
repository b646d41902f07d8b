# A later fault decided the blame for a deviation

Date: 2027-01-10

**How it showed.** The second of a series of `make demo` runs at 6293baf3 ended `incomplete`. The fix of a deviation report of c was inconclusive,
because all three correct builds "still do what the suspected build did".

**Cause.** The precommit of c was correct. Go had accepted a forged catch-up, and so omitted it. Rust had left the comparison earlier, so the sides
were equal. Blame looked for any fault at that height, and took c first, which broke another rule 980 ms later through a bug of its own.

**Fix.** A fault up to the deviation's time decides first, on either side. A later one counts only for a build that replaced the node's, whose timing
differs. With go as the culprit, that report's fix is `fixed`.

**Test.** `test_later_fault_of_a_build_does_not_explain_its_deviation` in `tests/triage/test_blame.py`.
