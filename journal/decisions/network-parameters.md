# Network files that disagree

Every program reads the parameters from its own copy of `network.json`, and nothing compared them.

| Differs | Consequence |
|---|---|
| `group_size` of a client, 3 for 5 | By the code, two receipts count as saved and three copies as safe to erase. |
| `group_size`, `standby_count` or `failure_domain` of a node | By the code, it ranks differently, and may delete after too few proofs. |
| `price_floor` of a client, 200 for 100 | Seen: `unavailable` after 7 s, with the cause deep in a long message. |
| `price_floor` of the ledger, 200 for 100 | Seen: a `put` of one byte with `--retry-for 5` still ran after about a minute. By the code, the ledger refuses a chunk while other groups look healthy to the client, which abandons one variant after another, for good. |

I first took the prices for harmless, since the ledger checks every payment and no one can be
overcharged. The last row showed up only when I ran it.

| Option | Why not, or why |
|---|---|
| Derive the network id from the parameters | Changes every signature, so the frozen fixtures would not open, and prices could never change. |
| Put them in each node's certificate | Fixes them forever, and the existing certificates would stay unchecked. |
| Put them all in the beacon | Reads, repair and restarts work without the ledger, so they would stay unchecked. |
| Put them all in the TLS server name | A change of prices would split the network until every volunteer had the new file. |
| **The three placement parameters in the server name, and the prices in the answer that carries the beacon** | No round trip, no stored format, no need for the ledger. A change of prices stops only the uploads of clients with the old file, and tells them why. |

A listener also accepts the name without the parameters. The check is against mistakes: a dishonest
peer can state any values. Nothing tells a volunteer that the node's price range is out of date; such a
node only has its quotes ignored where they fall outside the new one.
