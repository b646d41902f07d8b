# A fixture for stalls could also fork

Date: 2027-01-10

**Found by** CI at 6bb0855a. `test_search_reports_a_broken_build[header-type-unset]` expects `incomplete` with a stall of the C client, and got `blocked`.

**Cause.** The verdict was right. The patch left the type out of every header, also in the client's own log. After a restart the client could not read its
votes, and precommitted again. The deeper search turned that into a fork within the test's 60 scenarios, and named only the C client.

**Change.** The gate's fixture now clears the type only in the copy that it sends, so the client keeps its votes. The assertions are unchanged.
