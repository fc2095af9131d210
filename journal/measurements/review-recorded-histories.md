# Recorded histories of 0.4.0, and a review of uploads, detours and the census

A model that wrote none of the code read it, and ran the real programs on one machine with load averages of up to 940. So times are only hints.

## What broke

| Case | Result | Cause | Now |
|---|---|---|---|
| A relayed node cannot dial one sibling, in a network within one /16 | It was active and in all tables, but in no group. A node of rank 6 signed a receipt, and a member lacked a chunk 608 s after the faults | A ping over a detour returned the carrier's address as the node's own, so the node took the whole /16 as its failure domain | fixed; `DetourDoesNotChangeFailureDomain` |
| The holders of an honest writer's manifest are offline, and the ledger starts without its peer cache, or 72 hours pass | The ledger attested the manifest as absent, and the team's project lost that card for good | The census had forgotten the holders, so other nodes counted as the group | fixed before any release; `LedgerWithoutPeerCache*` |
| `serve --listen IP` | **In every test bed run on one machine from `09fa4c9f` to `db4e0eb9`, the ledger reached no node** | The census's transport has no listener, and so bound no source address. The test bed reset and counted those dials, but nothing read the count | fixed; `test_ledger_dials_from_its_listen_address`. Such a run is invalid |
| Another site embeds `http://[::ffff:127.0.0.1]:8080/NAME/...` or `0.0.0.0` | Chromium showed the image | It sends no `Sec-Fetch-*` to those hosts | fixed |
| A range by name on a machine with 486,000 sockets | 410 ms, against 0.6 with `--names` | Each request read all of `/proc/net/tcp` | fixed: 0.3 ms |
| `restore --move` of a file with mode 666; `backup --update` of the used-up backup | a world-writable database; an empty file and a misleading error | | fixed |
| A `deposit` is killed three times | The audit log has it twice as `ok`; the journal has it once | The repetition of an interrupted request cannot tell who made the change | documented |

The first was 2 of 693 cases of a check that usually fails only under starvation, and looked like a late view after a partition. But the omitted node was in
the signers' tables, and had logged a new record with the same relays. Two wrong guesses were an unbound socket and a punched connection. The search for that socket found the third bug.

## The histories

Writers, readers and up to 18 further loops ran for 420 s, while nodes, the five log replicas and the ledger were killed, paused or cut off. Nodes and replicas returned with old or empty disks, one replica at a time. The ledger
was rolled back to snapshots, or restored from copied, moved and updated backups, which excused nothing. Commands were killed at random and repeated, and the gateway, the S3 endpoints and the daemon were killed too.

Besides P1 to P5 and the promises of 0.2.0, the checker judged these. It found each of the 79 violations that were planted in a record, one for each check.

| Subject | Promise |
|---|---|
| The ledger's log | A confirmed deposit, transfer or payout is in the journal once, and a refused one never. A balance has every earlier confirmed deposit. No entry overdraws. Restores need no `reconcile` |
| Erase verdict | A changed or removed card is not safe to erase. One that was had five copies of each chunk, and returns identical |
| `--copy-to`, `--update`, `mv`, `rm`, `undo` | A copy that has its name equals the card. From two homes, a name gives the latest version of a model, and a link its own. A repeated addition is free |
| Queue | Each job and watched file is saved once, also after its card is removed. The hook runs. The jobs' amounts sum to the debit |
| Teams | Roles and removals refuse. Two homes keep one budget. Each confirmed card is in the project once, also after concurrent updates. No honest record is rejected |
| Transfers, statements | Two homes send one reference once. The rows sum to the balance, and to each member's spending |
| S3 | A read has the latest confirmed value, within 5 s at another endpoint. The kit leads to each object. One conditional creation wins |
| Cache | With damaged files and pins, the gateway gives right bytes, and a version of the last 25 s unless it cannot read the catalog |
| Administrative roles | A monitor, a treasurer and a removed key are refused. The audit log has each confirmed deposit |

| Programs | Network | Commands; faults; restores | Violations |
|---|---|---|---|
| `f0945a0a` | 27 nodes | 3,387; 96; 2 | 2 of P1: the detour |
| about the same | 18 nodes, 16 slots, summaries saved after 40 chunks | 3,408; 73; 7 | none |
| `f0945a0a` | 24 nodes, some slow or small; clients 40 ms away, with 0.3% loss | 2,368; 88; 0 | none |
| `f885b7b6` | 24 nodes, a quarter of them 0.3.0; distant clients | 2,478; 61; 2 | 1 of P3, 58 lookups and 1 surplus copy: the detour |
| `49052062` | the same seed | 2,151; 61; 2 | a node of 0.3.0 that got no CPU time for 27 s was evicted |
| `49052062` | 21 nodes | 2,328; 129; 6 | the audit log. The check now allows one `ok` for each interrupted attempt |
| `055090bb`, the final code | 27 nodes, some slow; distant clients | 1,026; 63; 3 | none, but no `--copy-to` was judged outside the queue |
| `055090bb` | 21 nodes, a quarter of them 0.3.0 | 1,044; 64; 4 | **one paused node stayed in 8 tables for 61 to over 93 s** |

That node stopped beside two others and five link faults, at a load average of 560 to 610 on this machine. A stall under load has a grace period, which is a known issue, but the record does not prove that cause.
That load is also why the last two runs have so few commands. Neither was repeated.

No run lost a chunk, returned a wrong byte, or lost or doubled money. A record cannot show privacy, a cache inside a drive, or alerts.
Not run: PostgreSQL, several sections, a lost majority of the log, `key rotate`, `mount`, and delay between nodes.

## What held

- **The tail and credit.** 28 uploads of 1.5 or 4.5 MiB at 1 or 40 Mbit/s and 60 ms, with three slow nodes and one of 8 MiB. In 21, one or two nodes were paused, killed or cut off at a random moment.
  Each was paid once and became safe to erase, and a fault cost up to 3.2 s. At 1 Mbit/s the client sent up to 1.6 times its chunks, parity included.
- **Kept connections.** After those of 3 dialable nodes, 4 relayed ones, the ledger or all were silently dropped, nobody was evicted. The next `put --verify` took 10 to 44 s, and the one after it under 1 s.
- **Detours** returned two cut-off siblings after 151 s, and survived the death of three other nodes. A paused peer behind one was out after 43 s.
- **Summaries.** Old ones beside a new store, new ones beside an old store, another node's, and an old index: no copy of 1,250 chunks was missing, also after the other five nodes had lost their stores.
- **Repair at 64 KiB/s** took 220 s for 11 MiB, before and after `174009f8`.
- **The census's threads.** 60 stops during `status`, `at-risk` and `publish`, with three paused nodes, each ended at once with status 0.
- **Names** were refused to another user over IPv4 and IPv6, by WebDAV, with encoded paths, and from the server's own port number.
- **`restore --move`** refused a running ledger's directory, its own target and another file system, after which the backup was still usable.

A team's changed client, a cache that hangs and `forget KEY` were read, and tried only through their own tests. So was the repair of year five.

## Changed tests (a model's review)

| Test | Verdict |
|---|---|
| `black-hole`, `c3760a6a` | **Weaker**: it passed 8 of 8 seeds with a client that never uses a group with a dead member. A second phase now requires variant 0 from a new process. That client fails it on all 8; the product passes 300 |
| `synchronized-start` | **Weaker**: it ignored the nodes' requests to the ledger. It now bounds those too: the peak was 5 in 2 s on three seeds, against a limit of 16 or more, and 40 seeds pass |
| `TimersOf*` | As strict for timers: requests are bounded per second, in all and by method. It misses a burst of large messages without more requests, if that is under twice the mean of 10 s |
| `NewcomersRevealAStatefulNat*` | The old test was an expected failure of what no program can do. It now requires the documented three newcomers instead of six, which is stricter |
| `StarvationOfThreePeers*` | As strict as the design allows: 60 s for three nodes, and 5 minutes for one that announces overload |
| The successors of `witnesses_test` | Two cases had none: restarts of a ledger without a quorum, and a freeze across repeated restores. Both are now in `QuorumTest`, and pass |
| Those of the four `*_old_books` tests | Stricter: a refusal no longer passes, and the payout must be 0 once the replicas return |
| Lost hosts in `ground_truth.py`; `service.py` | Stricter: a signer needs its planned id, a loss no longer ends the check of evictions, and a pause that ends early invalidates the run |
| `test_ledger_administration` | As strict. Without the log, a deposit must be repeated, as the guide says |
| `WithheldManifestBlocksOneName*` | **Weaker**: no successor required that other projects work meanwhile. `OutageGivesNoStaleVersion*` now does |
| The exemption of bootstrap nodes from the count of unbound dials | **Weaker**: it would have hidden the bug above. It now exempts only the administrator's commands |
| The shared set-ups of the fault tests; `NeedQueue.Orders*`; `HealthTest`; `expect_refusal`; `ChunksLeaveMemory*`; `test_restart_repeats_no_isolation`; `test_full_substitute_member_withdraws`; the tests with 0.2.0's programs | As strict. The kill of 0.2.0 now spares an unanswered payment, but that of 0.3.0 does not. The memory test has the permitted transfers as its argument, and so smaller numbers |
| `distant-signer` | Its reads are as strict. Its fault no longer takes the log's majority |
| `link-evening`, `section-cost`, `test_import_after_restore_needs_no_departed_node`, the verdicts of `WriterUpdatesDirectory*` | Stricter |
| `NodeWhoseDialWasDroppedIsNoWitnessForTwoMinutes` | Removed with the fix that it tested. Only the search of other seeds shows that bug now |
| `bandwidth-short-mixed` on seed 2, and `once-full-nodes`, as expected failures | They show open bugs. Seed 1 passes by 1 s |
