# A partial fix for a power of two passed

Date: 2027-01-10

**How it showed.** In `python -m benchmarks.releases --seed 90217` at 56594c23, a release that corrected `expiry-signed` only for the value 2^63 read `fixed`,
after 1,527 variants. Shadows showed the corrected step, and ordinary expired transactions took the kept trigger.

**Cause.** The minimizer writes that value as the string `"2^63"`. The mutation that changes the numbers of a transaction saw only integers, so the
other mutations had to find a second value by chance. With seed 1, they did.

**Fix.** A plug-in's `parse_number` gives the value of such a string. That release now reproduces with the same seed. Values that are relative to the state, such as
`"balance+1"`, are still left to the plug-in's own mutations.

**Test.** `test_variants_change_a_number_that_is_written_as_a_power`.
