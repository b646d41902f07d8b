# Storage faults refused more than they had to

Date: 2027-01-09

**Found by** independent model testers of histories and of the cluster.

| Symptom | Cause | Fix |
|---|---|---|
| With two full disks, reads and backups were refused too, and a write got 503 instead of 507. | Every round first had to save the refused record, or write it back. | After two refusals, a round reads all three nodes, and applies what two of them hold. No more records are queued until the refused ones are saved, because every retry would repeat them. |
| One paused storage node refused `campaign start`. | Each uncached build waited 2 s for that node, in turn. | They are downloaded at once. |
| A coordinator that started without a majority answered nothing, not even `/metrics`. | It loaded the checkpoint before it served. | It serves first. |

**Cost.** With two full disks, a read takes two exchanges and needs all three nodes.

**Tests.** `tests/cluster/test_storage_outages.py`.
