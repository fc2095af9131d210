# Restoring a backup that has forgotten payments

After a restore, nodes hold chunks whose payments the books lack. The payers have their money back,
the escrow is short, and those chunks are never audited. Payouts since the backup have left the bank
but not the books. The options below were compared by reasoning, not by measurement.

## Who presents the proofs

| Option | Problem |
|---|---|
| The payer, on its next run | It gains by staying silent, and may never run again. |
| The collective covers the gap | Nobody knows its size, and the chunks stay unaudited. |
| The ledger lists every node's addresses and looks each up | 14 billion lookups after one year. Range fingerprints do not help, since the forgotten payments are spread evenly. |
| **Each node lists its proofs that are younger than the backup** | Each node reads all its proofs once, in parallel. The ledger sees only seven copies of what it forgot. |

That needs two more fields in the proof, 40 bytes beside a chunk of 1 MiB: the time, and the payer.
A plain payer would let every node link a filmmaker's chunks, so it is encrypted under a ledger
secret with the address and time as the nonce. The whole key is included, not a short tag, because
the account itself may be younger than the backup. The recovered row keeps price and time, so the
ledger signs the same bytes again.

A client may pay for a forgotten chunk before the scan reaches it. The books then hold one debit,
the new one, and the scan skips the address. So uploads need not wait for the reconciliation.

## Payouts

The books cannot know what they forgot, so the knowledge has to come from outside. Every row of an
export repeats the payout's number and total. The administrator names only the last payout, and a
missing file or row before it is then detected. A backup is marked as restored when it is written,
so serving it directly freezes payouts too.

An imported payout can exceed the account's earnings in the backup. Letting the balance go negative
would make the volunteer earn that money twice, while it sat in escrow. The excess was evidently
released in forgotten epochs, so the import releases it again. In the test, the totals after the
reconciliation equal those before the loss, to the unit.

## Found late

- Nodes that registered after the backup have valid certificates but no row, so their quotes would
  be ignored. The ledger now adopts a certificate that it signed from any lookup's result.
- Revocations are numbered, and nodes accept only the next number. A restored ledger would have
  reused a number, and no node would ever have learned that revocation. The scan now collects the
  nodes' revocations, and revoking is refused before it.

## Changed payout accounts

`set-payout-account` changed only the books, so a restore sent later earnings to the old account. It now issues a
certificate with a higher sequence, which the node keeps for the ledger.

- The ledger pushes it. A node that nobody watches never calls the ledger, so it could not pull.
- It is not put in the node's record. Peers do not use the payout account, and `identity.json` and its backup stay valid.
- The sequence is at least the time. With a plain counter, one change after a restore would lose against two forgotten ones.
- The census exchanges it too, since `reconcile` finishes without the nodes that are off.

A node can withhold the certificate, so a change against its operator's will must still be repeated.

## The cost of the scan

Reading every proof costs a node one seek per stored chunk: by calculation 47 hours for the network at year one. The
chunk index now has each proof's time, so a node scans its index, about 40 MB, and reads only the proofs from a day
before the backup on. A second index on the time would avoid that scan, but double the index for a command
that runs once in years. The segments' modification times were no option, since repair appends old chunks to new segments and a
node's clock is not trusted. Chunks that 0.1.0 indexed have no time, and are still read.

An index on the payment time would spare each node the scan of its chunk index in `reconcile`. It was not added: SQLite scans a table
of that shape with year one's 700,000 rows in 0.09 s of CPU, on all nodes at once, and the index would nearly double the file.
