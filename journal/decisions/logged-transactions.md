# What the ledger logs: rows, not requests

## The problem

Release 0.3.0 logged eight kinds of change by hand, each with its own replay function, and classified every request by the
quorum that it needed. Payments, earnings, invitations and catalogs were in no log. Six known issues about wrong money followed from that, and
each new feature would have needed another kind of change. The replicated log stores opaque entries; this entry is about their content.

## Options

| Option | Replay | Undo | Why not |
|---|---|---|---|
| Log requests, and run them again | needs every function to be deterministic, in every later release too | none | a fixed bug changes history |
| Log SQL statements | tied to the schema of their day | none | a diverged copy would have to be restored by hand |
| Replicate first, then commit | | not needed | holds the write lock for a round trip, so rounds cannot overlap |
| SQLite's session extension, and PostgreSQL's logical decoding | good | SQLite only | two formats, although a backup moves between the two; decoding is asynchronous |
| **Triggers that copy old and new rows** | overwrite by key | put the old rows back | chosen |

Only the last was built. The triggers are generated from the database's own catalog. Rows are unique, so the captured
rows need no order: their signs add up to the net effect, and an update that changes nothing cancels out. A rolled-back savepoint takes its rows with it.
An unplanned gain is that a manual `UPDATE` is logged too.

## Size

Logging every column fails on the census, which rewrites 30,000 rows of about 250 bytes per run. Those columns are observations, so they are
exempt by name; everything else is logged by default. A payment has two rows with its address. With one table of distinct strings per transaction,
a batch of 128 takes at most 52 bytes per payment, entry header included (`QuorumTest.PaymentTakesAboutFiftyBytesOfLog`), so no special
format for payments was needed. Its confirmation costs about 40 more, which the plan had not counted.

## Gaps

Rows hold absolute balances and journal ids, so at first a log with expired payments seemed impossible to replay, and the old logical log
seemed necessary beside it. It is not: the payment rows determine the payments' journal entries, and the journal determines the balances. After
a gap the ledger recomputes both. If the count of payments is then not the logged one, it collects the rest from the nodes as before.
The same path serves a backup from before the upgrade, through a snapshot of all other rows at the start of the log.

## Where an answer waits

Waiting in each read would cost a payment four round trips. So writes wait for their own entry, and one gate confirms all reads after the handler.
A payment ends with a write and skips the gate's round. A write that changes nothing, as a retry does, still needs a fresh round: otherwise a fenced copy would sign proofs.

## Commands that no log has

After the restore of a backup of 0.2.0, 0.3.0 took every deposit and transfer for a repeated one, so a new transfer could overdraw. Only the
administrator knows which it is. The default is now "new", which can neither overdraw nor pay out a deposit, and `--repeated` says otherwise.

## Wrong guesses

- An upsert of only the logged columns fails on an unlogged column without a default, even if the row exists.
- A restored ledger expected the nodes that its database had online. But a census now runs while the ledger waits for a term, and marked them offline
  first, so the scan ended without them. It now also expects those that have failed since the last logged change.
- The start of a second process ends the term, and failed the first one's requests in progress. The gate repeats such a request once.
- The witnesses' fence was at first the same for every log. An independent tester (a model) rolled a host back to before its upgrade, which also removed `--replica`,
  and upgraded again: a second log started on the bootstrap nodes, and paid the earnings twice. The fence now identifies its log.
- The same tester saw a restored ledger close an epoch under the backup's parameters. Each new term now adopts the logged network file first.
- The snapshot at first replaced whatever a converted database had. But after an abandoned upgrade that database is newer than the log, and lost a freeze
  (`test_second_upgrade_keeps_freeze`). Its own changes are now replayed on top, and it counts as restored.

## Checks

The model of the accounts runs two ledger processes, on one database or on copies, under partitions, kills, rollbacks under a running process, restores, and replicas
with old or empty disks. Four deliberate faults, each against its 8 default seeds:

| Removed | Failing seeds |
|---|---|
| the wait for a write's entry | 4 |
| the confirmation of reads | 5 |
| the round of a write that changes nothing | 1 |
| the undo | 2 |

`make accounts-campaign` passed its 10,000 seeds of at least 50 operations each, on SQLite in the simulator.

## Costs

All on one machine with two to five times as many runnable processes as cores, so the times are upper bounds.

| `make bench-ledger`, 200,000 stored payments, one run of 15 s | SQLite | PostgreSQL |
|---|---|---|
| p99 at 1,260 payments a second | 208 ms | 313 ms |
| paid, of 6,300 a second | 6,271 | 4,296 |
| closing an epoch for 30,000 accounts, during which payments wait | 2.9 and 3.4 s | 8.2 and 8.6 s |

The epoch took 0.5 s before, on an idle machine. Its profile is flat: hashing, allocation and hexadecimal decoding of over 100,000 row images.

Once the log replaced the scan of the nodes, copying the database was most of a restore. Between two SQLite files it is now `VACUUM INTO`, which
does not decode rows but, unlike a copy of the file, still walks every tree. With 5 million payments, alternately, in seconds of CPU:

| | Row by row | `VACUUM INTO` |
|---|---|---|
| `backup` | 9.6, 8.9, 9.6 | 1.2, 1.4, 1.0 |
| `restore` | 8.0, 8.0, 7.5 | 3.6, 2.5, 2.5 |

Extrapolated linearly, a restore of 10 billion payments still takes 80 minutes or more, without the journal. As a prepared statement, the
copy would have taken the writers' lock of the running ledger, so it runs as a script.

## What remains

- The upgrade's snapshot is built in memory, and is limited to 2 GiB.
- After the loss of the log, the scan starts a day before the database's last change. It misses payments whose time the ledger's clock had set back further.
