# A client that lacked a path gave wrong answers

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Beside a node behind a router without hairpin NAT, `put --verify` found 4 of 5 copies | The client relayed only for lack of dial budget | `FallbackTransport` | `MissingPathTest.*` |
| `verify` counted only a minority's copies | It looked for the other side only if it found no copy | It also looks if the group is too small, or a member says that it may be in a minority | `*.NewClientCountsTheCopiesInTheMajority`, `test_verify_counts_copies_in_majority` |
| Without the ledger, a new client read only the chunks of the side with the bootstrap nodes | Nobody named the other side | `ListLostPeers`: nodes name the peers that they have evicted | `*.NewClientReadsEachChunkWhileTheLedgerIsDown` |
| A stalled `put` said "0 of the 3 receipts" | A paid chunk's error omitted the members' refusals | It has them | `IsolatedGroupTest.*` |

**Failed attempts.**

- Any dial that took 3 s started the search for a relay. On a full downlink the client's own dials take that long: `ABurstOfReadsFillsASlowLinkWithoutDuplicates`
  received 113 instead of under 110 MiB. A transfer now needs a failed dial.
- Ranges had no record, so they were never relayed, and a sole copy stayed unreadable. Once they were, the relay refused 16 concurrent blocks, since it reserves 1 MiB for each. Two run at a time.

**Rejected.**

- Relaying the failed call itself would send a chunk over the client's link for each stopped node, and turn its errors into timeouts. A small request tests the relay first.
- Asking the ledger whenever a probe finds under five copies would cost each `put --verify` a listing of every section, and up to 5 s for the ledger's dials.
- Lost peers do not move a client's lookups to their side, or one dishonest node could. Readers only add them to the search of the section, which is slow.

**Cost.** One relayed dial in 30 s for each node that a client fails to dial. Nodes of 0.3.0 neither name lost peers nor say that they are in a minority.
