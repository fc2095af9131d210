# Review of copied cards, write-offs, archived receipts, night members and hole punching

A model that wrote none of the code read it, and used the programs of 023374c4 on one overloaded machine, so times are only hints. Most cases ran once.

## What broke

| Case | Result | Cause | Then |
|---|---|---|---|
| After `--copy-to`, each clip grows and gets a new header, as a WAV file does. A command sees that, and the card is removed | wrong SAFE TO ERASE | The card was recognized only by a file's first MiB, so it counted as another card | fixed: the middle MiB counts too |
| The same, but the clips' directory is renamed and a clip is added | wrong SAFE TO ERASE | No file is at its recorded path | fixed: clips are also sought by size and time. Open if every clip is both changed and renamed |
| Two cards at one path with `--copy-to --update`, and the first upload is interrupted | It stayed in `ls`, but could never resume from its copy | A new record finished each other one with the same copies | fixed: only if it has all the files of that one |
| A mistyped deposit is reversed after a restore without the log; late proofs then overdraw the account | −2,100, no write-off, and no debt in the next `reconcile` | All reversals are subtracted from the overdraft, also those that caused none | open |
| A lost deposit is repeated after the write-off of the payments that it had covered | a gift of 2,100 | Nothing repays a write-off | open |
| The punched paths of a `get` fall to 60 KB/s in all | 64 MiB took 86 to 303 s in seven runs; 16 and 31 s if they drop everything, and 11 s without a fault | By the code, only a failed transfer returns to the relays | open |

Tests: `test_copied_card_is_identified_after_restart.py`, `WriteOffTest` and `test_read_abandons_slow_punched_path`. My first version of the last limited the paths from the start, and showed nothing: 13 s with and without the limit.

A default of 666 client connections, which an earlier entry mentioned, is not in the code. The default is 256.

## What held

- **Copied cards.** No wrong verdict after an added clip, an edit that kept size and time, a damaged copy, a truncated record, or a change that was seen while the home's disk was full.
- **Updates.** 50 random trees with colliding names, types and contents, a third of them after a kill. Every file that was called safe was in each later version, and a repeated update added nothing.
- **Archived receipts**, forced by a row with an id above a million. All 716 chunks kept their proof and three receipts across four kills. An unfinished upload whose rows were archived was paid once, and a repeated one was free.
  A truncated block gave `corrupt_data`, which a repeated `put` mended.
- **Release 0.3.0.** On its network, all 308 chunks of its home were archived unchanged. An update of its upload with `--copy-to` was safe to erase, and its `get` fetched that.
- **Write-offs.** Four kills of the ledger as the late proofs arrived, and then a second restore, left the balance and the escrow at 0.
- **Hole punching**, through Linux NATs that drop, reset, or reject with two kinds of ICMP: each client reached all 7 such nodes, and no punch passed a router that randomizes.
  `get` and `put` finished after their direct paths were dropped, reset or limited to 1,400 bytes a packet, after the router's address changed, and behind a holder's own router.
- **`get` from 60 nodes** was right with 64 to 20,000 descriptors, `--nat-entries` of 200 to a million, and 15 paused nodes. So few nodes fill neither the connection limit nor the dial budget.
- **Night members**, simulated: 16 nodes, 6 of them part-time, three days, two seeds. No group was incomplete after a departure from the second evening on, also with an erased disk, with restarts of all full-time nodes, or with downlinks of 100 KB/s.
  Nothing was transferred in an idle hour. On disks 75% full, 42 and 45 of 800 standby copies stayed missing beside 402 surplus ones, which agrees with the [rule of 70%](../../docs/design/replication.md#retention).
- **The order of relays**, by reading. `SeedList::select_sources` also asks `is_connected` during a sort, which is safe only while a node's transport has one thread.

Not tried: a read at 1 Gbit/s, a full NAT table, punches with older peers, PostgreSQL, and night members on real processes, which need an absence of 3 hours.

## Changed tests (a model's review)

| Test | Verdict against 02ebdfc3 |
|---|---|
| `bank_export_test`, now `CsvExportTest` and `CsvHeadingTest` | Nine expected failures became assertions. Five headings, four marks and the pending transfers that must start no section were dropped: **restored**, and they pass. Ordinary titles now need a confirmed profile, by design |
| `catch_up_test` | The witnesses' cases went with them, and an old database must now answer correctly instead of refusing. `RepeatedReportsCannotFillLog` only read a counter: it **checks the log again**. Without the log, departures after the backup are no longer covered |
| Its two copies of a ledger, now `DoubleSpendingTest` | It required one answer in each attempt, so each copy could have charged in turn: **restored** to exactly one charged batch |
| `payout_test` | Stricter: two expected failures became assertions. Repeated commands now need their flag |
| `migration_test` | As strict: only the set-up erases the log |
| `segment_store_test` | As strict: `ReadsAtMostOneLeafForASummaryAfterAChange` replaces the removed case |
| `slot_ranking_test` | As strict: its helper moved, and draws more weights |
| `test_idle_ledger_keeps_departed_witnesses` | Deleted, although a payout still polls the nodes: **restored** as `test_idle_ledger_pays_out_after_departures` |
| `test_webdav_copies_files_behind_path_prefix` | The `Accept` header is right, but left the plain error unchecked: **added** |
| `testing/world/transport.cpp` | No check changed. It follows the product, which is milder twice: a payload's first bytes count as progress at once, and a port check costs a quarter of a handshake, for which I found no measurement |
| `year_one_scenarios.cpp` | As strict for years one and two: by reading, the cells include every affected address. Year five compares 8 of 64 sections, so its worst is a lower bound |
| `scaled_repair.cpp` | Unchanged for equal weights. At year five a heavy node may fetch more than a mean uplink sends |
