# A reversal that only broke its build held a true fix

Date: 2027-01-10

## Symptom

A demo ended `incomplete` on the correct builds. A deviation with the culprits C and Go was `untested_constant`, for "80 became 56" in Go.

## Cause

That constant is the size of an allocation, which the fix of another bug had changed. With the old value, the Go shadow left the comparison. The old C build
then differed from Rust by itself, which has the report's symptom. The control had no hit, since the correct Go build made C the minority there.

## Fix

A reversal brings a deviation back only if the reverted build is on its recorded side. Replacing all culprits in the experiment was rejected without a
trial: a bug that needs both could then never return. The test is `test_old_constant_that_only_breaks_one_of_two_culprits_...`.

A survey of 296 items had missed this. It happened in 2 of the 8 demos after that survey, each of which has about 55 items. In the second, Go was the only
culprit, and the old C build's own bug gave the symptom. The fix also clears that report.

The first version of this rule applied to suspects too. Two rebuilds of the faulty C client under the names of the others then passed as the fix of an undecided report, which
`test_report_on_an_unchanged_build_outlasts_...` caught. It now applies only to a build that evidence shows to be faulty. So a reversal probably holds that release
only by breaking the build, and the known issue of rebuilds under other names is the real cause.
