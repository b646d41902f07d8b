# A large restart exhausts the fuel of correct clients: no wrong verdict

Date: 2027-01-09

**Found by** a model audit of the journal, which had it as open.

**Check.** A submitted scenario restarted a Go node after 99,990 heights, on 21.7 MB of files. That step ran out of fuel, and so did its
Rust shadow. Both ended with more fuel, so the only reports were two `slow_step`, which do not block.

**Fix.** None is needed. `test_step_over_its_fuel_blocks_unless_the_run_is_deep` in `tests/triage/test_sink.py` covers the rule.
