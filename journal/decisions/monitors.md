# Monitors in place of heartbeats

## Problem

In a section every node shares chunks with nearly all 470 others, so heartbeats between co-holders would
mean 470 open connections each. Heartbeats also ran over old connections, and so missed a closed port.

## Options

| Option | Verdict |
|---|---|
| SWIM: each node probes a random peer | The time to the first probe has no bound, so neither has the 60 s. |
| Evict on others' reports alone, as Rapid does | Two liars could evict any node. |
| Four fixed monitors, signed reports, and one own probe before each eviction | Chosen. A death costs each sibling one failed dial. |

Simulated, `larkspur-sim run shared-core-storm --nodes 500 --relayed-nodes off`: the cores' load before, in and after
the storm is 32, 50 and 30%, against 66, 74 and 51 to 61% with heartbeats. All 7,725 evictions were of dead nodes.

## What failed

- **Probing each new subject at once, with hedges.** During a mass start the rings change constantly, and
  `SharedCoreTest` collapsed. A new subject now gets a random phase, unless it replaces a lost one.
- **Keeping the scheduled probe of a former subject.** That doubled the probes of a mass start.
- **Listing a section through a lookup of its first address.** All joiners asked the same few members. In
  `SharedCoreTest` 3 of 12 seeds had false evictions; with the joiner's own offset none has.
- **One hedge delay for all peers.** On lossy links it gave 7 false evictions, and no hedge after a stalled handshake 4, where 2 are allowed.
- **A path's minimum delay kept in its detector.** Most detectors live for one check, so a node that was
  overloaded from its start saw no load. `LocalHealth` keeps the minimums.
- **Jitter before the backoff's cap.** Initial nodes ran in lockstep.
- **A fixed order of witnesses, against a restart behind stateful NAT.** The new process did not know whom
  the old one had contacted. The verdict and the addresses are now stored. The simulated NAT had hidden
  this, because it forgot its mappings with the process.
