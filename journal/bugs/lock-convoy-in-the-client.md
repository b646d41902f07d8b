# Requests waited for minutes inside one client

Date: 2027-01-10

**Found by** [the long history check](../decisions/history-check.md) at b1666fd0, on 4 cores of a machine with a load of 100 to 145. A failover took 99 s.

**Evidence.** Each process of the load has one `ClusterClient` that knows all coordinators, and one for each single coordinator. From minute 9 to 17, in the worst process:

| Client | Outcome | Requests | Median | Worst |
|---|---|---|---|---|
| Of one coordinator | Either | 14,700 | 0.25 to 0.62 s | 5.1 s |
| Of all | Answered | 14,218 | 46 s | 256 s |
| Of all | Refused | 484 | 81 s | 230 s |

So the servers answered, and the interpreter ran. The wait was at something that belongs to one client. The first suspect was the lock of the tokens, but a refused request never took that.

**Cause, by elimination.** `HedgedCaller` had a lock that every request took twice, and a slow one again every 0.15 s while it had further coordinators to try. A thread that gets a
contended lock holds it until it also has a core and the interpreter lock. On a starved machine, the demand then grows with the queue. The lock of the tokens can have started that.

**Fix.** `HedgedCaller` uses only atomic list operations. It appends a reservation before it tests the limit, so the limit still holds.
The test stops one request at every line, and requires another to complete meanwhile.

**Not shown.** Three small models with fake servers, a stall of 2 s and busy threads gave the same latencies with and without the lock. A run of the check with this lock and without that of
the tokens, on 7 cores at a load of about 80, had no such wait either.
