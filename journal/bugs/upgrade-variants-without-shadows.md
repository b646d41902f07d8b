# The rerun of a hit did not finish the upgrades of its later variants

Date: 2027-01-09

**Found by** a model review of the code. A test confirmed it: a third release trapped on the files of the second, and the rerun reported nothing.

**Cause.** Only the first variant of a hit ran with shadows, and with one more height for a pending restart, since its shadows stand for all other builds.
But a shadow reads only its own files, so it does not stand for another pair of builds.

**Fix.** Every variant with an upgrade runs like the first. `CHECK_VERSION` is 4, so earlier reruns run again.

**Cost.** Up to three more runs for each such variant.

**Test.** `test_rerun_of_a_hit_completes_the_restart_of_each_upgrade` in `tests/search/test_upgrades.py`.
