# Concurrent campaigns starved the downloads of builds

Date: 2027-01-10

A worker has two connections to each coordinator for transfers. It also used them to ask for a source, which is a long poll, once
for each set of builds that it lacked. With three such sets, two polls held both connections while the third had a lease. Its download,
and the request that ends the lease, waited for those polls, which waited for that lease. Only timeouts of 10 s made progress.

With 150 simulated workers at 7df98ba, one campaign was `clean` in 2 s. Six at once took 25 s with peers, and two were unfinished after
60 s without. There were 2.2 downloads a second, and 134 with a limit of 16 connections.

| Option | Why not |
|---|---|
| A higher limit | Each waiting set of builds costs the scheduler a TLS handshake for each worker, and any limit can be reached. |
| One download loop for each worker | A build that no coordinator can supply would stop all other downloads. |

Requests for sources now have connections of their own. A worker has at most one long poll for its tasks and one for a prefetch, and
ends a lease with a separate request before it queues for either. So three connections always suffice.
