# Review of the bank import, the node's store and the test gates

By a model that wrote none of them. Real programs on one loaded machine.

## Bank import

| Trial | Result |
|---|---|
| 17 CSV cases, each with a profile from one settled row | 16 were wrong. [14 are fixed](../bugs/bank-import/csv-profile-credits-unknown-shapes.md); `PENDING:` in free text and a future date are still credited |
| Correct decisions about equal transfers in two formats | [credited twice](../bugs/bank-import/recorded-row-takes-wrong-deposit.md); fixed |
| 32 camt, MT940 and OFX cases: pending, reversed, returned, batches, charges, currencies, overdraft, truncated and concatenated files | all right |

## Store

| Trial | Result |
|---|---|
| 6 stores written by 0.3.0, 22 starts each. Between starts: old, truncated, bit-flipped or deleted index; edited summaries; damaged or swapped tables; lost, truncated, punched or restored segments; a full disk; SIGKILL during the start | Each start listed every intact record, and erased none. 8 of the 132 also listed one damaged record, probably one with a hole in its payload alone, which only a read finds |
| Then `leave` to five empty nodes, three of 0.3.0 | Succeeded for the 3 restored stores, with all 42 chunks on all five. Refused for the other 3, with the exact number of lost chunks |
| `leave` after all other copies were corrupted unnoticed, with old and new nodes on both sides | all copies were replaced first |
| A segment, or its data, lost together with the index | **"safe to switch off"** with no copy anywhere, as in 0.3.0, although the table named all 16 chunks. A rebuild now logs them. Without a table nothing can |
| Test bed: 40 nodes, a build with segments of 4 MiB that saves slot summaries after each chunk; power losses, kills, old, empty and full disks during uploads | No check failed, with 1,156 tables and 40 saved summaries. The run is **invalid**: the shaper was late for 3.7% of the packets |

Not tried: a damaged `state/slots` on a real node, an index too large to be verified at the start, and `leave --cancel`.

## Changed tests

| Test | Verdict |
|---|---|
| `liveness.evictions` | Stricter. Only nodes of a lost host are exempt, from its loss on, and an unrecorded eviction fails |
| `P4.surplus_price` | As strict for quotes. A refusal was dated by an expiry without a lower bound, and no test needed its ceiling price; both are fixed. One up to 160 s after the fault passes |
| `test_open_bugs.py`, `nights-long` | Stricter, once `disk-faults` and `forwarder-failures` were put back |
| `LeaveVerdict.IsWithdrawnWithinOneSweep*` | Weaker: one sweep instead of 50 s. It states a limit, and shows no fix |
| `DamageReportTest`, `OldIndexTest`, `NewerIndexFormatIsRefused`, `test_only_its_id_and_date_*` | as strict or stricter |
| CSV fault tests with a clean `sample` | Weaker by design: a first export with unsettled rows relies on the treasurer's confirmation |
| `NewPayerOrStatementNumberHoldsNoRowBack`, changed by this review | Weaker: its sample has four payers instead of one. With one, a name cannot be told from a status |
