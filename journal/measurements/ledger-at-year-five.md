# The ledger at ten billion payments

## Problem

Extrapolated, a restore kept uploads down for 80 minutes or more without its replay, and `backup`, `check` and `at-risk` each took hours in one piece.
`check` also sorted all payments on disk. With a real client a payment took 84 to 157 bytes.

## Decisions

| Subject | Chosen | Rejected, by reasoning |
|---|---|---|
| Backup | `--update` replays the database's log into the backup, which stays ready to restore. It refuses rather than undoes | Files of differences: a restore would have to replay them all |
| Restore | Above 512 MiB the file is copied, and `check` verifies it while the ledger serves | `VACUUM INTO` decodes every page first |
| `check` | Pages with one weighted sum between them; the sorting queries only name a fault | A checkpoint after which old rows are trusted: it would never find their decay |
| Journal entry | 8 bytes of the batch id, debits indexed by a prefix, and no index of payments by credit: about 165 bytes | One entry for several batches: entries would change after their confirmation. A compact table behind a view, about 45 bytes: it changes every join, and programs that write `journal` |

An independent tester (a model) found that each kind of resumption trusted too much. `check` missed damaged pages in the tables that it did not read, a balance that
changed between its runs, and a restore between them. `at-risk` missed an outage between its runs. An update overwrote a backup's key with a damaged one. All are fixed and tested.

## Results

`tools/bench_ledger_restore.py`, batches of 16, one run each on an overloaded machine whose shared virtual disk served about 4,000 reads a second. Instead of a
memory limit, the databases are evicted from the page cache twice a second. The larger run has the replay's prefetch, and the smaller one not. Both precede the structural part of `check`.

| | 20 million | 200 million | Extrapolated to 10 billion |
|---|---|---|---|
| Bytes per stored payment | 60.1 | 60.6 | 606 GB, and 45 GB of log |
| Full `backup`, s | 10 | 68, cached | 1 to 1.5 hours |
| `restore`, s | 2.2 | 24 | 22 minutes |
| Replay, ms per payment | 0.56 | 0.93 | 3.5 minutes per hour of payments, **85 per day** |
| `backup --update`, ms per payment | 0.65 | 0.81 | 74 minutes per day |
| `check`, s | 37 | 152 | 2 hours, resumable |
| The ledger's peak MiB | 270 | 327 | |

So 30 minutes hold on this disk only with a backup of the last two hours. The replay writes one random page per payment. These runs do not show a gain from the prefetch,
and no NVMe disk was measured. Replaying into a small table that is merged later would remove the dependence on the backup's age.

A real client's small batches took 82 to 96 bytes per payment, until they [shared journal entries](../decisions/shared-journal-entries.md).

## A faster restore

The replay ran a dozen statements for each log entry. It now applies the net effect of consecutive payments, and derives each entry's undo record in memory.
`restore --move` renames the backup's file, which saves the copy. Seconds for 300,000 payments in batches of 4, one run each on an overloaded machine:

| | Entry by entry | Net effect | Per day of payments |
|---|---|---|---|
| On tmpfs, 2 million stored | 36 | 24 | 7 minutes |
| On the virtual disk with evictions; 2, then 20 million stored | 135 | 119 | **36 minutes** |

So the disk decides, and the goal holds if it serves a random read and write in 0.25 ms. The earlier run at 200 million was 1.7 times as slow per payment as that at 20, which was not measured again.
The small table was not built: every reader of `payments`, the undo and `check` would have to know of it.
