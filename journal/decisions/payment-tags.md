# One payment for all variants of a content

A chunk whose group cannot agree is encrypted again, as another variant with another address. The ledger's
uniqueness was on the address, and each client kept the set of abandoned addresses. Two homes of one account
that saved the same 60 MiB while 4 of 12 nodes paused made 70 payments for 61 chunks. The options were
compared by reasoning.

| Option | Problem |
|---|---|
| Read the abandoned set before each payment | Two homes can still pay between each other's read and write. |
| The ledger refuses an abandoned address | The set is encrypted, is written in another transaction, and is lost with a restore. |
| A tag row for every payment | It doubles the books, from 52 bytes a payment, and the random writes. |
| The address of variant 0 as the key, without a secret | The nodes that refused variant 0 know it, and could bind it to garbage. |
| **A secret tag and the address of variant 0 in each request; a row only for other variants** | The request grows by 68 bytes a chunk. |

A paid variant 0 is its own binding, since every request names it. So the table and the proofs grow only for the
rare other variants. A payment of 0.1.0 gets its tag when its payer next asks for it. Anyone may ask for a proof,
so a first design let anyone bind; a stranger could then have taken the address's one tag.

## Between a restore and its `reconcile`

The restored books lack the binding, so content that is uploaded again can take another variant. `reconcile` then
charged the first variant too: 600 units instead of 300, in each of the three orders of variants in the test.

| Option | Problem, by reasoning |
|---|---|
| Refuse payments until `reconcile` | Uploads stop for hours, and a proof that a later run finds is still charged. |
| Omit the recovered payment | The first link's chunk has no row, so it is not audited, and `repair` would pay for it. |
| Refund on a conflict of tags | Variant 0 has no tag, and it is one of the two in nearly every case. |
| **Seal the address of variant 0 in the proofs of the others, and refund the recovered payment** | 34 bytes more in those rare proofs and rows. |

The content is still stored twice, and the second link's manifest is new content, which is paid. The ledger cannot see
whether two addresses really are variants. A payer who lies gains nothing without a restore, and then at most what
it paid since the backup, because only recovered payments are refunded. Variants that 0.1.0 paid have no binding.

## Whose quotes count

The ledger knew only that a signer was at a plausible distance with all 64 positions of its certificate, which
about 770 nodes are. A lookup for each chunk would add its latency to every payment, and the lookup cache alone
proves nothing while it is incomplete. The census is complete as of its time, so a signer must be as near as its
15th node, and a lookup runs only if the price is otherwise undecided. With 12 instead of 15, a client that sees
half of the nodes would lose its third quote for 2% of the chunks, by calculation, against 0.4%.
