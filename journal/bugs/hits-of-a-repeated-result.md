# The hits of a repeated result were rerun twice

Date: 2027-01-09

**Found by** a model audit of the history. A test had failed with 730 reruns of 700 hits, and was changed to expect that.

**Cause.** A slow result also goes to a second coordinator, and both stored its hits.

**Fix.** A batch has an id from its content. A coordinator does not store one that it has seen. Of two concurrent copies, workers get an
empty batch for the one at the higher position, so the lowest runs whichever copy a coordinator saw first. The test has its first assertion again.

The long history check then showed another source. Each new executor runs the same scenarios to fill its caches, and about 90 diverge on a
frequent bug. Rechecks stored 1,522 hits in 8 minutes, and the search 4. Such incidental hits now have an id each, for all builds with the same client names.

**Cost.** A coordinator remembers 20,000 ids, and none from before its checkpoint. An older copy, a concurrent copy of a candidate, and a repeated
unit whose hits are omitted still run twice. That changes no verdict.

**Tests.** `tests/cluster/test_reruns.py` and `test_record_order.py`.
