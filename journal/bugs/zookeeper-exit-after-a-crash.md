# Restarted ZooKeeper nodes exited after the default crash

Date: 2027-01-10

**Symptom.** After a power loss, a ZooKeeper 3.9.3 server exited with status 1: "No snapshot found, but there are log entries."

**Cause.** It is ZooKeeper's own behavior. A new server writes `snapshot.0` without a sync, and then syncs its transaction log. Linux writes the
snapshot back after about 30 seconds, and a simulated run is shorter. The restart finds an empty snapshot, and refuses to start. That refusal
is deliberate (https://github.com/apache/zookeeper/pull/117), and no server gave a wrong value.

**Check outside the simulator.** Three real servers ran in a network namespace with only loopback. One had its data on an ext4 loop image,
which `EXT4_IOC_SHUTDOWN` stopped half a second after the first session.

| Before the power loss | Restarts | `snapshot.0` |
|---|---|---|
| Nothing | 0 of 5, each with that message | 0 bytes |
| `syncfs` | 3 of 3 | 616 bytes |

**The description.** Without a remedy, most runs with a power loss end in this one failure.

| Option | Outcome |
|---|---|
| `zookeeper.snapshot.trust.empty` | It removes a safety check that production servers have. |
| A `setup` command that writes the snapshot | It needs another JVM start, and code for each release's format. |
| **The gateway syncs once, at its first session (chosen)** | The server then resembles one that has run for a minute. An earlier crash can still give the failure. |

Each start also waited 2 simulated seconds for a name server, which a hosts file ends. A second JVM as the client would double the cost of a
start, so the gateway is a Go program.

**A second cause.** A campaign of 81 scenarios on 3.8.4 and 3.9.4 had no divergence and two reports: that failure, and an `EOFException` at a
restart. There a power loss had kept a new transaction log and lost its unsynced header. That one was not checked outside the simulator.
