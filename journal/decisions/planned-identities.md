# The seed fixes the node ids

**Problem.** Two faults of the test bed had one cause: node ids were random.

1. Runs of `link-300` with one seed saved at 49 to 83% of the link. Each drew other sections, and the weakest one sets the rate.
   A prototype seemed to gain 30 points, and had only had good draws.
2. A host that is lost takes its log with it. The checker then did not know the ids of its nodes. In the [run of 7,500](../measurements/scale-0.2.0.md) it could
   not tell 643 correct evictions from false ones. It also attributed any unknown signer to a lost node, without evidence.

| Option | Verdict |
|---|---|
| An option of the programs that seeds their keys | A hazard in production, and earlier releases, which the benchmarks compare with, lack it |
| Seed only the nodes' keys | Not enough: the ledger salts each id with an HMAC under its own key |
| Search for keys whose ids fall into planned sections | Fixes the sections, but not the positions in them |
| **Replace the ledger's key after `init`, and write each node's unregistered identity file** | Built. Both files have had one format since 0.1.0. Nodes still register at their first start, so that load is kept. The generation of a key is left to the system tests |

The checker computes the ids itself, and a test compares them with those that the real nodes report.

## Evictions

The sampler copies each eviction's subject and reason from the node's log. A list in `/status` would need a bound, and a storm would overflow it.
The counter in `/status` guards the parser: an eviction that is counted but was not found in the log is a violation.
The record has 16 digits of each id, because a storm at full size makes about 700,000 evictions.

Before, the loss of a host with running nodes ended `liveness.evictions` for the whole network, and a loss without a log failed it.
Now neither does: only evictions of that host's nodes, found after the end of its log, are exempt. A relayed node of another host whose
relays were all on the lost one is not exempt.

## Space

`full-scale` stores about 8 GB on each node host, by the estimate of 8.5 stored bytes per uploaded byte. A disk that fills would end the run in its last
minutes, so a host now refuses to start with less than 1.5 times its estimate.

## Homes before the quorum

With the ledger's log, deposits wait for the bootstrap nodes. I moved them into the timeline, and overlooked that `init --recovery-key` asks for the account too.
No scenario could start until the test bed wrote `secret.key` itself and ran a plain `init`. A recovery is still exercised at the end of each run.
