# A proof of possession hashes a copy once

A node hashed a challenged copy twice: against its address when it read it, and with the nonce.

| Option | Verdict |
|---|---|
| Hash the chunk first and the nonce last, sharing the state | A node could keep the 32-byte state and delete the chunk |
| A cheap checksum in each record | A new record version, and no gain for stored chunks |
| Never verify for a proof | No verdict is wrong, since the challenger checks the digest. But the node keeps listing a corrupt copy, declines offers of it, and looks dishonest in an audit |
| **The challenger says when to skip it** | Chosen. After a wrong digest it asks again with verification |

Clients and nodes set the flag; the ledger's audits do not. Release 0.3.0 ignores it, and its challenges are verified as before.
Hashing on the node is halved by construction; the CPU time of a whole `verify` was not measured. A corrupt copy costs one more round trip.

The first version set the flag in `ProveHoldings` and ignored it in the handler. `LeavingNode.HasASiblingVerifyOnlyACopyWhoseProofIsWrong` found that.
