# A restore without the log can leave a negative balance

Fixed as far as a program can know. It needs the loss of both the database and a majority of the log replicas. Found by running the restore tests with erased replicas.

| Case | Result | Test, with `lost_log` |
|---|---|---|
| After the backup, a volunteer spends earnings, earns as much again, and is paid that | The balance was 0, and is −400,000 after `reconcile` | `test_reconcile_credits_paid_out_earnings` |
| Chunks are paid before the loss and reach a node after `reconcile`; the restored balance is spent meanwhile | −1,200 | `test_prepaid_chunks_leave_no_negative_balance_after_restore` |

In the first case `consume_backup_earnings` takes the payout from the backup's earnings, and the recovered payment then has no cover. The second
earnings are back in the escrow, so the books balance. Release 0.3.0 read the spent amount from its witnesses. A payout's CSV file lacks it: a column
for it would fix this case.

In the second case only the client has the proofs, so the ledger cannot know the true balance. A backup that is older than the log's payments can have
the same effect, if an upload pauses for that long.

## Fix

The file now has the column `spent_earnings`, if any account has spent some.

For the second case, the restored ledger and all nodes are in the same state whether or not the payment was made.

| Option | Outcome |
|---|---|
| The client presents its proofs again | It may be asleep, or of 0.3.0 |
| Refuse transfers and payouts for the week of rescans | A second upload spends the balance just as well, and refusing those stops all uploads for a week |
| Keep the debt | The escrow then holds money that the bank account lacks, and pays it to volunteers |
| **The escrow bears the overdraft** | Chosen. The ledger had confirmed that balance. The payer gets those chunks free, at most what one upload prepays |

The write-off is limited to the smaller of the recovered payments and the new spending, and excludes reversals. Without that limit a deposit that the
treasurer repeats late would have been a gift. `reconcile`, which every payout waits for, says what the ledger cannot know, and counts the remaining debts.
Tests: the two above, and `WriteOffTest`.

## Three corrections

- *Any* reversal reduced the write-off, even that of an unspent typing error. The amount is now the overlap of the two histories: with the account's real funds F,
  it is min(recovered payments, F) + min(new spending, F) − F.
- A deposit that was repeated after its write-off was a gift. A `--repeated` credit now computes that overlap again, and returns the excess to the escrow.
- A `--repeated` transfer of earnings from after the backup was refused, because those are back in the escrow. Its receiver lost confirmed money. During a restore, the payout account
  of a node may now overdraw by such a transfer, up to the escrow, as it does by its recovered payments. `LostLogTest` found this on all six seeds once it closed epochs after the backup.

A payout's file does not prove earnings that only covered a debt of the backup. That debt returns, with the earnings in the escrow, as in release 0.3.0's model.
