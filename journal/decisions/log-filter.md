# Log lines that no pattern needs

Date: 2027-01-10

## Problem

CometBFT logs its votes only at the level `debug`. Four heights on 16 nodes then have 78,299 lines, of which 128 are votes and nine in ten are about
gossip. Formatting them took 13% of a run, and matching them 17%. The daemon's levels are by module, and the votes are in the same one.

## Options

| Option | Speed-up alone |
|---|---|
| Search a line for the literals of the patterns before any regular expression | The console takes 0.146 s instead of 0.235, which is 4% of a run on 7 nodes. A prototype that also joined consecutive writes had 1.16 on 16 nodes. |
| **Make the logger return before it formats a message** | 1.19 on 4 nodes, 1.44 on 10 |
| A breakpoint at the logger | Not tried. A round trip costs about as much as the line. |
| Derive the dropped messages from the patterns | Impossible, since a pattern can match the fields of any message. |

The first two are built. The filter is part of the description, and so of the build's digest: stored bundles keep their logs and digests. Findings
are confirmed with it, because fewer writes change the schedule. CometBFT's filter drops only what its default level drops too.

The jump replaces Go's stack check, so that hooks, which start after that check, need not know of it. The executable's file
keeps its bytes, since Go's protobuf library hashes it.

## What failed

- Prefixes alone dropped `Receive` in every module, and the event `block_sync` matches that line of the block sync reactor. A test of the recipe
  noticed it. `caller_package` now compares the return address too.
- The longest literal of the pattern for a new round was `module=consensus height=`, which most lines have. The first one of 8 bytes is chosen now.
