# Keeping the treasurer's changes on the nodes

Seven open bugs had one cause. Deposits, transfers, freezes and registrations left nothing on the nodes, so a restore lost them. The treasurer
repeated them by hand, and the ledger could tell neither a repeated command from a new one, nor its place among the recovered payments. Each rule
that guessed had fixed one order of events and broken the opposite one.

| Option | Why not |
|---|---|
| Recompute spent earnings in `reconcile` alone | "Deposit, then upload" and "upload, then deposit" give the same restored books. |
| Put the changes into the checkpoint | It is sent with every payment, and a monthly import has about 600 KB. |
| Log the payments too | At 40 TB a week that is 200 MB a day for each witness. Their proofs are on the nodes already. |
| Order by the journal's times | They are seconds, and a script makes a deposit and an upload within one. |
| Number the entries | Restored books that take a deposit while the nodes are down reuse the numbers. |

The witnesses now store a sealed log. Its cursor is a hash chain: books that know a node's cursor have all of its changes, and otherwise fetch them
and replay the unknown ones. A change states an outcome, not a command, so a repetition by hand, before or after the replay, changes nothing.
A credit carries the account's deficit, which is what it had spent beyond its deposits. That needs no clock and no order, and `reconcile` computes
the spent earnings from it.

The first version applied a transfer's deficit to its source as well. The model test's 6 seeds passed; 15 of about 290 others paid too little.

## Costs

- Two RPCs, three tables in format version 3, and up to about 4 MiB on each of 8 nodes, which a new witness downloads.
- A logged change takes a second round trip and `fsync` on the witnesses. Each checkpoint costs up to three reads of the books per witness. Not benchmarked.
- `transfer` waits for the nodes, as a payment does.
- A deposit that is not in the log counts as new when it is repeated, unless [the backup had no log](../bugs/ledger/repeated-deposit-of-previous-release-spends-earnings.md).
  Earnings that it had spared then count as spent, and the account keeps that money as a deposit.
