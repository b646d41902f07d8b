# One bad disk or slow link kept a healthy node out

Date: 2027-01-09

**Found by** independent model testers of storage, of histories and of the cluster.

| Symptom | Cause | Fix |
|---|---|---|
| Beside a full disk, a restarted node stayed `catching_up`. | Both peers had to persist its incarnation. | One may hold it in memory. It learns the incarnation again when it catches up, and two disks still have it. `models/storage.pml` checks this with `FULL_DISK`. Reserved space would not have helped a disk that fails with EIO. |
| The same beside a disk with an fsync of 3.5 s. | Each retry chose a new incarnation, and timed out after 3 s. | Retries keep the incarnation, and a pull's timeout is twice the duration of the last, from 3 to 30 s. |
| Catch-up never ended at 10 Mbit/s. | 3 s had to cover a page of 4 MiB. | A timeout restarts whenever data arrives, and grows with the size of a request. |
| A write-back of many large entries got status 413. | It had no limit. | It stops at 32 MiB. |
| A replaced process that resumed and its replacement superseded each other for ever. | Both could pull. | A superseded process stays out while a ready one serves its address. |
| A node read `ready` while its writes failed with EIO, or while it was cut off. | Only a full disk was a problem. | Both read `degraded`. |

**Cost.** After a long partition that drops packets, a pull can wait 30 s instead of 3 s.

**Tests.** `tests/cluster/test_catch_up.py` and `tests/cluster/test_storage_outages.py`.
