# Each release that kept a waived bug took far longer to settle

Date: 2027-01-09

**Found by** an independent model tester of the waivers.

**How it showed.** Three releases kept one frequent trap. With 150 scenarios each and 3 executors, they settled in 34 s, 108 s and over 360 s.

**Cause.** The log showed about 30 report reruns for each ordered pair of releases, each with a search that kept about 30 occurrences.
Every other release had to rerun those 900 scenarios, and a campaign waits for that. The reruns of n releases thus grew with n cubed.

**Fix.** The search exists to refute a fix, so it is left out if every successor shows the report in its own scenario. What such reruns still
return is the same on each release, and is now kept once.

**Result.** The same script, beside other tests on its cores, took 20 s, 71 s and 113 s. A pair of releases reruns about 250 scenarios instead of 5,000.
The true fix then was `clean` in under 2 minutes. Each release still reruns the evidence of all others, so its time grows linearly.
The five waivers of each release do not grow: two for each of the trap's two first lines, and one for `unexplained`.

**Cost.** A second bug near an unfixed report is found only by the campaign's search, or once the first is fixed.

**Tests.** `test_search_around_a_report_needs_a_successor_that_does_not_show_it`, `test_occurrence_that_each_rerun_of_a_report_returns_is_kept_once`.
