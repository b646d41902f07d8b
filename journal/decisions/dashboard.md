# The dashboard, monitoring and revocation

Date: 2027-01-08

## How a browser authenticates

Coordinators accept only mutual TLS, and their certificate names `coordinator`, not a host.

| Option | Outcome |
|---|---|
| Export a PKCS#12 file | Not built. The user would also have to trust the cluster's authority for all sites, and map the name `coordinator` to one host, which has no failover. |
| Passwords or tokens on the coordinators | Not built: a second authentication system, and still an untrusted server certificate. |
| A loopback proxy with the user's identity | Chosen. No browser setup, and it fails over. |

Any local user and any web page can reach a loopback port, so the proxy needs a secret. Cookies are not scoped by port,
so the secret is the first path segment, and the page uses only relative URLs. It also defeats DNS rebinding.

## Time series

They must be bounded, and equal on all coordinators, so they are part of the reduced state.

- Sampling in each coordinator differs between coordinators, and is lost at a restart.
- A time in each completion depends on the order: a hedged result is recorded twice with two times, and the first counts.
- Chosen: a unit counts at the time in its `UnitIssued` record, which is written once. Sums and maxima commute, and the
  bucket width depends only on the largest time, so every order gives the same buckets.

`CorpusExtended` has no time, and credit for a feature would depend on the order. So `UnitIssued` got an optional
`feature_count`. The cost of counting at issue is noise: with 3 executors and 5 s buckets, the rate ranged from about
15 to 70 scenarios a second. The page omits trailing buckets with unfinished units, which would look like a decline.

## 100,000 findings

A status depends on several tables, and keeping counts in the reducer would add work to every record. Instead, a request
scans all findings (about 1 s), yields between steps, and the result is reused for 20 times the scan's CPU time. A newly
saved finding invalidates it at once, because a list must never lack a finding that another reply showed.

The first guess was that a step of a millisecond or two is harmless. It is not, because one gate query takes several
iterations of the event loop. Gate p99 at 200 queries a second, three rounds of `benchmarks/dashboard.py`:

| Findings per step | No page open | Five pages open |
|---|---|---|
| 250 | 7.3, 5.3, 5.1 ms | 30.3, 37.5, 21.0 ms |
| 25 | 6.7, 7.2, 5.7 ms | 13.6, 13.8, 9.3 ms |

The rest was not analyzed. The browser ran on the same loaded machine.

## Never a stale `clean`

Handling a failed request is not enough: a request can hang, a laptop can suspend, and a hidden tab's timers stop. So
a verdict expires 10 s after its request was *sent*, by either clock, and is withdrawn when the tab is hidden. For the
same reason, a coordinator without a majority exports no verdict metric, and `gate` empties its report files first.

## Metrics

All values are read at the scrape. There is no histogram of request latency, which would be the only work on the gate's
path. `forkhunt_read_seconds` samples the same read instead.

## Revocation

A deny list in the log would take effect at once, but storage nodes do not interpret the log, and every request would
pay for a lookup. An X.509 revocation list is checked by OpenSSL in the handshake, in both directions. It is stored in
`ca.pem`, because a node that lacked a separate file would silently accept revoked peers. The price is a rolling restart,
which existing connections would need anyway.

## Where an explanation is computed

An explanation replays untrusted builds several times, and needs the protocol's plug-in.

| Option | Outcome |
|---|---|
| In a coordinator, or its child process | Not built. That host holds the coordinator's key, has no plug-in, and must answer the gate in milliseconds. |
| As a worker's task, stored in the log | Not built. It needs a live fleet, which a finished campaign often lacks, and stores a page for each finding that nobody may read. |
| In a child of the reader's proxy | Chosen. It is `findings export` and `explain` with the reader's identity, so access control has no second implementation. |

Each request exports the bundle again, and the page is cached by the bundle's digest. A report that is minimized later
therefore gets a new page.

## A link without the token

A cookie is not scoped by port, but local storage is. The page moves the token from its path into local storage, and
still sends it as the first path segment. The page's files are public and come from the proxy, which also fixed the raw
JSON after a reload without coordinators. A fixed default port makes a link valid on the recipient's machine.

## Folding merged findings

Hiding every merged finding under its target was the first idea. It can hide one that reproduces under one that is
fixed, or one team's finding under another's, where a limited reader never sees it. So a finding folds only under a
target with the same or a worse status and all its clients.

The page now makes one more request for each client with findings. At a load average of 55 to 60, the gate's p99 with
five pages open was 51 to 67 ms before (six rounds), and 55 to 60 ms after (three rounds). It was 68 to 94 ms in an
earlier run of three rounds, in which the scan followed the merge chain of every finding, merged or not.

## Speed on a loaded machine

Three rounds of `python benchmarks/dashboard.py`, with 100,000 findings, on a 32-core AMD EPYC at a load average of 55:

| Measure | Result |
|---|---|
| From navigation to the list of findings | 0.36 to 0.69 s; up to 2.6 s if the coordinator first has to group them |
| Gate at 200 queries a second | p50 5.8 to 11.0 ms, p99 18 to 28 ms |
| The same with five pages open on that coordinator | p50 7.1 to 9.9 ms, p99 55 to 60 ms |
