# Simulated membership tests that failed on other seeds

**Found by:** changes of the trace, and `LARKSPUR_SEED_OFFSET` from 100 to 600.

| Test | Cause | Fix |
|---|---|---|
| `KilledRelayedNodeIsEvicted*` | By reading: a monitor that had just checked the peer postponed its next check by 8 s, despite two reports | A confirmed failure is checked at once |
| `NodeThatAloneHasWidened*` | The end of the grace period was noticed only at the next refresh, up to 75 s later | Each answer of a subject retries a deferred widening |
| `SiblingTakesOverAShrunkSection*` | The lookup for an emptied bucket found other dead nodes, and the next came a minute later | It repeats after 8 s |
| The same, later | One node kept a wide table that lacked the other half, whose nodes had narrowed theirs before calling it | If all subjects have narrower tables, the node lists its range again |
| `UndialableNodeThatNeverWithdraws*` | About one node of a section has a single dialling monitor, so the second report took another 19 s | One dropped probe confirms an existing report |
| `LateAnswerTest.StoppedPeers*` | Under overload a ping tried only one relay, the stopped one. Its target was reported, disputed that, and so made the section count as saturated: the stopped node stayed for 3 more minutes | A ping tries a second relay after half of its timeout |
| `ReportsOfAPartition*` | A node resent a third report about a peer to a sibling that had just readmitted it. Two other guesses changed nothing or little: discrediting reports at each readmission, and ignoring new ones about an evicted peer | No report about a returning peer is resent: 4 failures in 40 seeds became none |
| `TimersOfNodesThatStartTogether*`, `synchronized-start` | Both compare a peak of bytes with the mean, which fell with the handshakes. The peaks were chance, and the ledger's census | The first counts requests, and the second skips the census |
| `SyncingJoinersDoNotHide*` | The seed gave one half 6 active nodes, under one set of holders, and a half of 128 nodes always has a table of its own | None. The test states its precondition |
| `*WhileDialsOfLivePeersTimeOut` | With pauses of 6 s, the last evictions come 58 s or more after the stop | **None** |

After these fixes, the offsets 700 to 1,100 passed, without the lookup and random fault tests. At 1,200, `RelayedNodeReplacesStoppedRelays*` and `MinorityWidensItsTables*` failed, untraced.

## A wider search

Twelve offsets of a later version found 22 tests that failed at least once, some through changes that were then dropped.

| Test | Cause | Fix |
|---|---|---|
| `RelayedNodeReplacesStoppedRelays*` | Its next renewal came after the monitors' reports | A late probe prompts the renewal; 8 of 8 offsets pass |
| `SeventyPercentOfTheNodes*` | One node missed the gossip | Probes every 4 s in a mass failure; 1 of 12 offsets still fails |
| `TimersOfNodesThatStartTogether*`, with 0.3.0's limit on the bytes of one second | Chance: 8 self-checks in one second | Limits for each method, and on the bytes of 10 s |
| `synchronized-start`, without skipped windows | The first visits to bootstrap nodes and admission probes, not the census | No visit to siblings, and probes within 6 minutes; 60 of 60 seeds pass |

At the offsets 1,300 to 1,600, without the lookup, large-network and random fault tests, `*WhileDialsOfLivePeersTimeOut` then failed twice and `SeventyPercent*` once.
Seen on earlier offsets and not fixed: `NodesThatStartTogetherAreExact*`, `DeadNodeIsEvictedWhileItsRelaysRestart`, `NewStatefulNatIsNoticed*`, `OutboundFiltersOfFewSiblings*`,
`EvictionsAreRare*`, `NodesOnCongestedLinks*`, `NewcomersReveal*` and others once each.

## On the final code

26 offsets of all but the largest tests, and 41 to 400 of single ones, found these bugs:

| Test | Cause | Fix |
|---|---|---|
| `UndialableInitialNodesAreNeverInATable`, 1 of 400 | A round waited for undialable servers, and so used up the 12 s after which an unproven node counts as dialable | 40 s while witnesses are untried |
| `NewStatefulNatIsNoticed*`, 3 of 26 | A dropped dial had opened the NAT to the witness, but was forgotten after 12 s | **Undone.** Counting it as a contact for 2 minutes fixed those three, but `fast-start` then took 326 s with 27 evictions, against 289 s and none. One seed does not tell load from chance. Not tried: remembering only the failed dials |
| The same, 1 of 26 | The member rejoined through relays during its third round, so contacted every witness, and took that round for a pass | Two rounds that show a NAT suffice |
| `SiblingTakesOverAShrunkSection*`, 1 of 26 | A table narrowed before the dial of a dead returning peer, and widened again. The peer ranked for 3 minutes | Dropping the dial ends the return |
| `NewcomersReveal*`, 3 of 60 | The test: four of its six newcomers can take the node as their witness | It starts newcomers until three have not |

These still fail, and `test_membership_holds_on_other_seeds` searches their seeds:

| Test | Offsets that fail | Cause |
|---|---|---|
| `*WhileDialsOfLivePeersTimeOut` | a sixth | Pauses of 6 s can establish saturation, which exempts the stopped node for 3 minutes |
| `DeadNodeIsEvictedWhileItsRelaysRestart` | 1 in 20 | Its restarted relays were also its monitors, so it got one report. Comparisons ignore a peer for a minute after its admission |
| `NodesThatStartTogetherAreExact*` | 1 in 9 | One node has been the witness of all others, and waits 12 s by design. The test allows that only among three nodes |
| `DirectNodeDetectsNatAfter*` | 1 in 13 | The node has just contacted all witnesses, and needs 2 minutes and two rounds. The test allows 2 minutes |
| `KilledRelayedNodeIsEvicted*` | 1 in 13 | 50 to 100 requests reach the relays, and the limit is 100. The guess that they were for other nodes was wrong |
| `MemberThatOnlyHalf*` | 1 in 13 | The node is still direct after 5 minutes; probably detours end the negative answers too soon |
| `OutboundFiltersOfFewSiblings*` | 1 in 60 | The three filtered siblings become the only uncontacted witnesses, which is exactly what a stateful NAT shows |
| `AllNodesKeepTheirRanks*`, `StarvationOfThreePeers*`, `MemberThatCannotDialKnows*`, `NodesOnCongestedLinks*` | one each | Not traced |

`NewStatefulNatIsNoticed*` is in that search too, for the fix that was undone.
In `larkspur-sim run random-parameters --seed 1598`, one of 21 first nodes passes behind a stateful NAT, having been the witness of nearly all others. That is the [limit for a network's first nodes](../../../docs/design/reachability.md#limits).

## After the bug round

A model traced these on the offsets 100 to 4,000. `test_membership_holds_on_other_seeds` requires the fixed ones to pass on 200 offsets.

| Test | Failed before | Cause | Fix |
|---|---|---|---|
| `MemberThatOnlyHalf*` | 4 of 160 | The admission probe left out the siblings without a result, which were those that were still dialling: "0 of 6 cannot dial". The next probe came 3 minutes later. The guess about detours was wrong | A probe that those could tip is repeated |
| `MemberThatCannotDialKnows*` | 4 of 160 | The verdict needed all its evidence at every moment, and so ended while no dial worked | Once blocked, the node counts every live caller that it cannot dial |
| `DeadNodeIsEvictedWhileItsRelaysRestart` | 2 of 200 | As above | Without overload, the omission of an active relayed peer is checked at once |
| `SeventyPercentOfTheNodes*` | 1 of 120 | A node all of whose dials failed took itself for the cause, and backed off for 20 s. The confirmation did not end that | It does |
| `NewStatefulNatIsNoticed*`, `OutboundFiltersOfFewSiblings*` | see above | see above | [Failed dials count](unproven-node-keeps-its-nat-open.md), and [a filter is no NAT](filter-is-taken-for-nat.md) |

These still fail:

| Test | Offsets that fail | Cause |
|---|---|---|
| `*WhileDialsOfLivePeersTimeOut`, `StarvationOfThreePeers*` | 1 in 8; 1 in 40 | The grace period of saturation, as above. The second is not traced |
| `NodesOnCongestedLinks*` | 1 in 20 | Two congested nodes report a healthy relayed peer, and a third one's own probe times out too, before the peer's dispute reaches it |
| `DirectNodeDetectsNatAfter*` | 1 in 24 | The node has contacted every witness as the NAT appears. No dial fails before its timeout of 2 minutes, which is the test's whole limit. It withdraws seconds later |
| `NodesThatStartTogetherAreExact*` | 1 in 10 | As above |
| `AllNodesKeepTheirRanks*` | 1 in 67 | Many nodes lack much of the other side 30 s after the healing. Not traced |
| `KilledRelayedNodeIsEvicted*` | 1 in 40 | Up to 110 requests reach the relays, and the eviction is in time. Not dialling a record that its relays have reported made no clear difference, and was undone |

**Failed attempt**, for the congested links: an overloaded node none of whose dials succeeds waits despite a confirmation. It removed no false eviction, and stopped nodes then stayed for over a minute on half of the seeds of `LateAnswerTest`.

**Cores that are overloaded several times over** evicted live nodes 6 to 249 times in 8 seeds. Most of those came either within 90 s of the load's onset, or after over 3 minutes of it. Those are the two bounds
within which a stopped node must leave, so a longer wait trades this bug for `*WhileAllNodesAreStarved`.

## Later fixes

These corrected several of the causes above: [congested links](congested-node-blames-its-peers.md), [the healing](false-return-suppresses-true-one.md), [the killed relayed node](evicted-node-is-dialled-again.md),
[overloaded cores](stalled-dials-evict-starved-nodes.md) and, in part, [late evictions](last-message-exempts-long-probe.md).

`NodesThatStartTogetherAreExact*` (3 of 30 offsets) and `DirectNodeDetectsNatAfter*` (3 of 40) were traced again, and not changed. In both the node has no uncontacted witness, and keeps the documented bounds, which are longer than the tests' limits.

`SeventyPercent*` had passed its 200 offsets, but with the new traces it fails on one, 7,400: a single node has three dead entries after 60 s. Its load level was normal, so the changed rules did not apply.
**Not kept:** fewer hedges for reported peers. That passes this offset, but the median and the maximum of 75 other runs hardly changed (49 s; 53 against 54), so it may only have moved the failure.
