# Tracing the reports on the latest daemons

Date: 2027-01-10

The search alone ran 400 core-seconds on each of four daemons, just before e386207a. Two of its reports were left untraced.

## CometBFT 0.40.1: "database entry point either missing or corrupted"

This is the software. Both runs kill the process, without a power loss, between the creation of LevelDB's first `MANIFEST` and that of `CURRENT`.
The real executable did the same in 3 of 3 trials, in a network namespace without any interface up:

```sh
cometbft init --home HOME
strace -f -P HOME/data/blockstore.db/MANIFEST-000000 -e trace=fsync -e inject=fsync:signal=KILL:when=1 \
    cometbft start --home HOME --proxy_app kvstore --p2p.pex=false
cometbft start --home HOME --proxy_app kvstore --p2p.pex=false      # the error
```

The directory then has `LOCK`, `LOG` and `MANIFEST-000000`. It holds no data yet.

## NATS 2.15.3: a lag after three crashes around a purge

This is only partly traced. In the run's log, the lagging server completes its catch-up, and then answers each direct get with "no responders" for the remaining 8 seconds.
So the query stopped, and not the replication. In the source, a follower subscribes to direct gets only after a notification of a leader change. Whether that one was missing is not known.

The run had a description that was never committed, and its scenario finishes with each of three committed ones. So did 16 seeds of a written scenario
with the same crashes. Nothing shows that the simulator or the description is at fault, and nothing excludes it.
