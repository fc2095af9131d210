# One journal entry for many payment batches

## The problem

A payment's row takes 50 bytes, and a journal entry 165. A real client paid 4 or 5 chunks per request, so a payment took 82 to 96 bytes, against a goal of 60.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Batches of 32 | The client would pay 14 s ahead at 20 Mbit/s. It promises about 3, and a paid chunk cannot leave a group that then fails |
| A compact table of payment entries behind a view | About 45 bytes per entry, so 61 per payment before the log. It changes every join |
| The ledger merges a payer's batches by itself | It could no longer tell a repeated batch, which was charged, from a later one, which was not |
| **Batch ids share a prefix until an address repeats, and the ledger extends the entry with that prefix** | The ledger already compared only a prefix. Ledgers and clients of 0.3.0 need no change |

Entries were immutable, and four things relied on that:

| Reader | Remedy |
|---|---|
| A proof states its payment's time | The row has `delay_s`, at 2 bytes |
| Statements and budgets by period | An entry ends at a multiple of 120 s |
| Spent earnings and write-offs follow the order of entries | An entry ends at any other kind of entry for its account, and at a restore without the log |
| `check` reads an entry and its payments in different snapshots | It sums the last four minutes apart, and judges them only if they have not grown |

## Results

Real programs on loopback, one `put --bwlimit` each. Bytes per payment, from SQLite's `dbstat`:

| Mbit/s | Payments | Journal entries | `payments` | Journal | Log, for 32 days |
|---|---|---|---|---|---|
| 20 | 410 | 3 | 50.0 | 1.2 | 312 |
| 100 | 614 | 1 | 53.4 | 0.2 | 330 |

20 million synthetic payments take 52.9 bytes each. At year five the log adds 5.7 per stored payment. These clients paid 7 or 8 chunks per log entry; with 4, the log takes 570 bytes, and the total is 63.
A client of 0.3.0 still makes an entry for each batch. The extra statement's cost in throughput was not measured.
