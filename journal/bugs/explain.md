# What `explain` shows, and how a fix is tested

Date: 2027-01-08

## Problem

The first `explain` printed the rules as TOML, the deviation's class and the classes of that step's inputs. Read as a
client engineer would, on nine seeded bugs and the demo's findings, it did not lead to the faulty code:

- "Input: prevote for a block (x2)" has no block, sender or power, and says nothing of what the other builds did.
- For `lock-lost-on-restart` it pointed at the wrong vote, 220 ms after the fault, which is in recovery.
- With two clients it named `rust` as the suspect and then showed `c` deviating, since each deviates from the other.
- A transaction appeared as `amount = "balance+1"`, and its result not at all.

## Decisions

**A separate `Formatter` in the plug-in.** The `describe_*` methods leave out values on purpose, because signatures hash
their text. Adding values there would have split findings, and any rewording would change ids.

**Compare states as well as outputs.** A run with shadows has one input a step, so `Step.shadow_outputs` gives each
build's reaction to one exact input. The start of the last stretch in which the STATE records differ is where the lock
is lost. The first version reported a difference in every step that crashed: a crash cuts the node's outputs and not
those of its shadows. Disk writes are not compared, because the timing of snapshots is free.

**The same cut hid deviations from triage.** A demo finding read "every build forks", although only C finalized. Its node
had crashed between a proposal and a prevote. The shadows' uncut prevote counted as going their own way, so both were
dropped before the faulty decision. A shadow's sends and finalizations now stop where its node's did.

**The reference ledger, for execution bugs.** A finalization has only digests, so "different accounts" was all that
could be said. Executing the decided chain on the model gives the expected changes and says which side matches. It is
evidence only: the oracle still never consults it. The client's own wrong balance remains unknown.

**Testing a fix: the old build as a shadow.**

| Option | Result |
|---|---|
| The same rules fire, and the nodes reach the height | Calls a rebuild that only shifts timing a fix, since every rule still fires. Can call a real fix inconclusive, since rules that the wrong vote triggered no longer fire. Kept for Raft and for reports. |
| The deviating node gets the same inputs | Not built: timestamps change block ids, so it needs a notion of similar inputs. |
| The old build, on the new run's inputs, still votes or finalizes differently | Chosen. Conclusive for all nine real fixes tried. |

I expected the shadow to expose `shifts-timing.patch`, which moves a race by 30 ms. It called that a fix: on the recorded
inputs the old build fails and the new one does not, exactly as with a real fix. Only other inputs can tell them apart, so
the scenario also runs with 64 other seeds, which catches it.

Its limit: the differing output can come from an earlier effect of the same bug. With `transaction-trailing-bytes` it is
the old mempool's admission, not the execution. The evidence is printed so that the reader can tell.

**The diagram is a table.** A round of 64 nodes has 8,000 deliveries, which no picture with an arrow for each can show.
Lanes are groups of nodes, refined by side, votes, client and index for as long as there are at most 8. A table with CSS
arrows has a sticky header and wraps long descriptions, which SVG would need a script for. Arrows are horizontal, so a
delivery later than the network's latency gets a dashed row of its own. The screenshots of 64-node findings led to
counts in place of long node lists, and to a height limit for the scenario, which had pushed the diagram four screens down.

The page is built with `ElementTree`, so escaping is not a step that can be forgotten, and its policy forbids scripts.

## Reports

**A stall's first difference is an omission.** A deviation is an output of the node, so a node that does nothing has none. The
shadows' votes and decisions gave the answer for a stall. For a lag they gave nothing, and neither did omitted messages: a shadow
gets only its node's timers, so it never asks to catch up either. The evidence is the timer that only the shadows set.

**A report whose scenario also diverges.** A `slow_step` does not block, so it is not minimized, and its scenario can hit any other bug.
A bundle cannot name that finding: the hit is analyzed after the report is stored, and its id depends on the findings so far.
Analyzing it in `explain` would add 6 s or more. So `explain` says that the divergence is listed separately, and
`minimize --divergence` gives its summary and locations.

**Totals.** `run` printed "0 with a stall" above a stall report, because the counter omits small clusters, triage and earlier
campaigns. Counting small clusters too would have left the other two, so the line now counts the reports.
