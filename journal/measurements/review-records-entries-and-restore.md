# Review of TLS records, shared journal entries and `restore --move`

A model that wrote none of the code read it, and used the programs of 0a5b948b on three cores of one machine. Each case ran once.

## What broke

None of these is fixed. All concern `restore --move`.

| Source | Result |
|---|---|
| A backup whose file has a second hard link, as after `cp -al` | Success, and the database keeps both links. Serving it would change the other backup, which the guide says to keep |
| A backup whose `ledger.sqlite` is a relative symbolic link | Success, but only the link is moved, and the database cannot be opened. Its target stays |
| The directory of a running ledger | Refused, and a deposit and `check` then passed. By the code, `mark_copy` has written to the live database before the refusal; one without a log would be marked as restored |

## What held

- **A recorded history** of 18 nodes, a third undialable, with 150 s of faults: 10 kills, 9 pauses and 2 cuts. Ledger kills with `restore --move`: 2.
  It had 72 `put`, 140 `get`, 71 `cat` and 85 `verify`. All 39 checks passed, among them the bytes, one payment for each of 241 chunks, the sums of the histories, and `check`.
- **An entry that grows across restores.** During a stream of 150 MiB, the ledger twice lost its database, and `restore --move` took an updated backup.
  The backups had the entry at 32 and 91 chunks, and the lost databases at 58 and 117. It ended at 155 chunks and 15,500 units, as did the payment rows, the client's summary and the statement. The bytes and `check` were right.
- **A move to another file system** was refused with its cause, and the backup was restored afterwards.
- **Record protection, by reading.** Each direction has its own secret, and the record number restarts only with a new key. No ticket takes a record number, and a KeyUpdate is sent under the old key.
  Short, long and all-zero records are refused, no plaintext is returned before its tag is verified, and the end of the stream is always an error.
  A peer's ticket or fragmented KeyUpdate would end the connection, although TLS permits both; these programs send neither.
- **Shared entries and bulk replay, by reading.** A budget is charged per batch, an address occurs once under a prefix, and `delay_s` keeps a proof's time.
  A reader of the history who continues after an id misses that entry's later growth. `check` trusts all open entries if one grows while it runs.

Not tried: budgets and PostgreSQL with shared entries, malformed records on a socket, and a power loss during the move.

## Changed tests (a model's review)

| Test | Verdict |
|---|---|
| `paged_check_test`, `proof_expiry_test`, `test_dropped_replica_nodes_repeat_no_payout`, the simulator's checker, `PingsOfManySubnets*`, `MemberThatFewSiblingsCannotDial*`, `fast-start` | Stricter |
| `scheduling_test`, `test_interrupted_backup_and_restore_*` | As strict: they follow a type and a column |
| The client's `delivery_test` and `payment_test` | Only new cases. No file named for throughput changed |
| `tests/checker` | As strict: it adds `delay_s` to a payment's time |
| `test_retry_is_not_confirmed_by_unreplicated_row` | As strict: the row is still visible and unreplicated at the retry, and no assertion changed |
| The simulator's link and upload scenarios | An easier set-up: at least 512 connections instead of 256, and the upload scenarios may exceed the dial budget. The client does the same, but the latter only without a stated NAT table size or a proxy. Earlier figures are not comparable |
