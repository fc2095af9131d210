# Uploads during a mass join

An open fault, found by accident. A `churn-storm` run at commit `1013604` started on a machine with a
load average of 800. At 49 s, when the uploads began, 15 of its 400 dialable nodes were active; in
other runs all are. The stores ended at 53 GiB for 2 GiB of uploads, about 25 copies in place of 7.
One node held 244 chunks against a fair share of 37, and took four minutes to activate its positions.
The run was stopped, since it had exhausted the machine's memory, and the checker did not judge it.

The likely cause, from the design and not from a trace: a syncing node must hold what it would hold
if it became active now, so it ranks itself against the active nodes alone. With 15 active nodes that
is almost half of all data, for each of 385 joiners. Fetching it fills the links, which delays their
activation, which keeps the active set small.

Not tried: ranking a joiner against the other syncing nodes as well, once they have been syncing for
some time. That must not let joiners displace the only copy, which is why they do not count today.

## The other runs of that round

All at `1013604` with the scenarios unchanged, while builds and tests ran on the same machine.

| Scenario | Result |
|---|---|
| `disk-faults`, `partitions`, `refused-quotes` | passed |
| `heavy-churn`, `dishonest-nodes`, `mass-failure` | only `P5.silence` failed: gaps of 12 to 15 s, in all three between 208 and 257 s, when the machine had no free memory |
| `heavy-churn`, repeated with free memory | passed |
| `churn-storm`, repeated at a load average of 150 to 400 | activation took 175 s, and `liveness.active`, `liveness.dead_peers` and `P1.group` failed. The three `P1.group` cases that were read have only two signers whose ids the test bed had sampled |
| `overload` | one healthy peer was evicted |

At `e7c34e0`, with a load average of about 65, `churn-storm` and `overload` passed. Even then most nodes
of `churn-storm` became active only between 50 and 59 s, as its first uploads begin.
