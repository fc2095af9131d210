# The promise check before the release

## Problem

The checker had passed the product many times, but it can find only what it asks. A second reader,
who had written neither product nor checker, listed what P1 to P5, the README and the user docs
promise, and only then read the checker.

## What nothing judged

| Promise | The gap | New check |
|---|---|---|
| A chunk lives on 7 nodes | Only the 5 members were compared. | `P3.standbys` |
| A copy is deleted only when space is needed | Only signers had to keep theirs. | `P1.deletions` |
| `verify` tells whether a card is safe | Only its groups were read, not its holders. | `P1.verified_holders` |
| The secret brings back every link | Never tried after a ledger crash. | `P1.catalog` |
| A repeated `put` is free, and its receipts are true | No scenario repeated a finished upload, and `P1.stored` excuses corrupted nodes. | `P4.repeated_put`, `P1.repeated_receipts` |
| A read ends | One that hung until the timeline ended was skipped. | `P2.endings` |
| No proved payment is lost | Only saved chunks needed a row. | `P4.stored_rows` |
| `put` reports what it paid | Not compared with the debit. | `P4.reported_amounts` |
| An upload does not loop, and says why it waits | Any output counted, and any traffic. | `P5.sent_bytes`, `P5.delay_reasons` |

Each fails on a falsified record in `test_smoke.py`. A build that signs receipts without hashing the
copy fails `P1.repeated_receipts` for 19 of 25 chunks, and the intact build for none.

That a node catches up before it votes is judged directly only in the simulator. The test bed sees
its consequences, in `P1.retrievable` and `P3.repair`.

## New scenarios

`mass-join`, `absent-holders` and `resumed-uploads` aim at the newest code: the deferral in a mass
join, reads without `not_found`, the rehash before a receipt, stopped clients, and the hedges at the
end of an upload. All three passed a trial at `26d2096`. In that of `absent-holders` no read failed,
because reads waited up to 80 s and the holders returned after 70. The absence was raised to 120 s
before the runs below.

The guess was that `mass-join` would break, since founders die while only two active nodes must hold
a chunk. It did not. Its trial made 14,938 copies of 776 chunks, 19 each, which is the known cost.

## Runs

One machine of 32 cores, up to five runs at once, at load averages of 25 to 210. No run was
invalid or repeated on the same code, and no check was undecided. `src/` is the same from `4c8d1b8`
to `6b36517`.

| Scenario | First round | After the fix |
|---|---|---|
| `smoke` |  | `dc420bd`: passed |
| `churn-storm` | `4c8d1b8`: passed | `dc420bd`: passed |
| `heavy-churn` | `e16c0f7`: passed | `dc420bd`: passed |
| `crashes` | `6b36517`: passed | `dc420bd`: passed |
| `disk-faults` | `e16c0f7`: passed | `dc420bd`: passed |
| `partitions` | `5627689`: passed | `dc420bd`: passed |
| `mass-failure` | `5627689`: passed | `dc420bd`: passed |
| `mass-join` | `4c8d1b8`: passed | `dc420bd`: passed |
| `absent-holders` | `6b36517`: passed | `dc420bd`: passed |
| `resumed-uploads` | `5627689`: **failed** | `dc420bd`: passed |
| `dishonest-nodes` | `6b36517`: passed | `dc420bd`: passed |
| `withheld-quotes` | `e16c0f7`: passed | `dc420bd`: passed |
| `refused-quotes` | `e16c0f7`: passed | `dc420bd`: passed |
| `overload` | `5627689`: passed | `dc420bd`: passed |

## The one failure

`P3.standbys`: a standby lacked a chunk at the end. Its log showed that it had dropped a corrupt copy
29 s earlier. That looked like a fault of the new rule, which gave no time after a detection. But
most other dropped copies had returned within 15 s, and 18 never had, all on standbys, the oldest for 180 s.

A failure nearby defers the comparison of a standby's cell for an hour, and a corrupt copy only
invalidated its cell. So it waited for that hour, against the docs. P3 held, since members never
defer.

| Option | Result |
|---|---|
| Exempt corrupted standbys, and document the hour | The delay exists because absent copies may return. This one cannot. |
| End the cell's deferral | One bad sector would refill the whole cell. Not built. |
| **Fetch that chunk alone**, as after an I/O error (`dc420bd`) | Simulated: 162 of 162 copies return, against 157. Test bed: 0 missing of 623 dropped, against 18 of 617. |

The scenario passed with the rule unchanged. Only then did the rule get the 120 s after a detection
that members have (`69b9356`).

## A root that is saved before its data

The root is now written once the data is paid. A `put` of 10 MiB was killed when the root and 5 of 10
data chunks were saved. It had printed no link, `ls` said `unfinished`, and a recovered home listed
nothing. With the link from another network, `verify --source` said not safe to erase, with 5
chunks missing. The rerun sent 5.3 MB and paid nothing.
