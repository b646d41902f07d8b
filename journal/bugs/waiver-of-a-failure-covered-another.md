# The waiver of a failure covered another bug in the same code

Date: 2027-01-10

Two bugs in straight-line code fail one assertion. They have one backtrace, one intervention and one code path, so the waiver of the first covered the second,
and the verdict was `clean`. Each earlier remedy compared more evidence; none can separate these two.

The waiver of a `client_failure` now covers only its own scenario. Other occurrences with the same evidence count as `unexplained`.

Listing each as a report would cost up to four waivers for one frequent bug. Counting them costs two: one for the report, and one that says that the admin accepts
occurrences whose cause is not shown. Reports that earlier releases stored keep their coverage, because otherwise the subjects of stored `unexplained` waivers would change.
