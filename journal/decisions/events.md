# Events are records, and a cursor is a causal frontier

Date: 2027-01-10

## Problem

Nothing told a team of a new finding. Readers need a cursor that skips nothing, but the log has one stream for each coordinator process and no total order.
Verdicts and fixes are not records at all: they are functions of the state.

## Design

One coordinator compares the state with the latest event on each item and campaign once a second, and saves an `EventAdded` for each difference. It needs no
memory of having seen a change, so a failover, a restore and a store of an earlier release are all the same case. A pass visits the active campaigns and the items
without a fix. Checks have no events, so their number does not matter.

Each event names the events that its writer had read. A cursor has a length for at most four streams, plus any concurrent ones, and covers the ancestors of those. The three
streams that are implied serve a restore that loses the latest.

| Option | Why not |
|---|---|
| Derive events from the records that exist | No record stands for a verdict, and the record that completes one differs with the order of application. |
| A sequence number as the cursor | A coordinator that was cut off can save a lower number late, which a reader would skip. |
| The lengths of all streams as the cursor | Each `forkhunt run` adds streams. At 18 characters each, 450 of them exceed the limit of a request line. |
| Drop concurrent copies in the reducer | Which copy is first differs between coordinators, so a reader that alternates can skip both. Copies have one id instead. |
| A separate program for webhooks | It would need its own failover. The coordinators already share a durable log for the cursor. |
| Take over a webhook after a delay by rank | All three coordinators would send a recovered receiver its whole backlog. They ask each other instead. |

## `clean`

An event can be read long after it was written. So each read of a `clean` event, and each attempt of a webhook, asks the gate again. If that says otherwise, the event
reads `superseded`. The first design stopped there, and had a gap: the verdict can return to `clean` before the next pass, which then sees no difference, and that reader never
learns of it. The read now saves the event that ends `clean` before it answers.

Two more cases leave a reader with the wrong last word: a concurrent event that arrives late, and a restore that loses a `clean` that was delivered. Both
announce the verdict again, under a new id.

## Rolling upgrades

An earlier release refuses every request once it meets an unknown record. So nothing is announced while any coordinator answers the probe with 404.

## Cost

With 27 releases, 16 of them active, and 300 findings without a fix, a pass takes 34 to 54 ms of CPU, in steps between which requests are served. It takes 48 to 53 ms
with 182,500 finished checks in the state. No pass runs while the log is unchanged, and passes take at most 5% of one coordinator's time. That is the second one,
because the first schedules and the last answers queries.

The first version saved all due events in one pass. On a store with 100,000 findings, the other coordinators then fell so far behind that `campaign start` was refused.
A pass now saves at most 500 on items.

## Not done

The alerts were not run in Prometheus. A test evaluates the condition of `ForkhuntNewFinding` on the exported metric.
