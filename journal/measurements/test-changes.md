# Fault tests that were loosened

A fault test that fails calls for a fix of the product. It may be replaced only if it was wrong, and
only by one as strict. This is an independent check of each known change to the limits, timing,
workload or assertions of such a test. All figures are simulated.

| Test and change | Was the old test wrong? | Now |
|---|---|---|
| `SignsAReceiptOnlyAfterTheSyncAndAtThePaidPrice`: the bound of 1 s was removed | Yes: the sync latency has a jitter of 25%. Only its value was wrong. | The bound is back, at 750 ms. |
| `FoundingTest`: 15 s instead of 5 s below ten nodes | Only for three nodes, where the first to dial cannot be told from a node behind NAT and waits 12 s. With 5 s all 83 seeds of three nodes fail, and none of 4, 5, 10 or 50 nodes. | 5 s again from four nodes. |
| `LiarsCannotAddDeadNodes`: dead entries may remain after 120 s | Yes: only co-holders must be out by then, and they are. The others leave by revalidation. | It requires that none remains 3 minutes after its lookups. That took 40 s. |
| `FaultsDoNotChangeTheCost`: two prices instead of a wider spread | Yes at 20 nodes; see below. | A second test and the 80,000-chunk campaign use three prices on 60 nodes, with the same 1%. |
| `bandwidth`: 25% of 160 nodes drop instead of 15% of 200, after a ratio of 1.55 on mixed links | No. A longer repair hides the detection time, which the limit of 1.5 includes. | The old workload is back as `bandwidth-short` and `bandwidth-short-mixed`. With 7 transfers in flight it passes: 1.37 and 1.39. |
| The repair order is judged by medians instead of means | No: a median lets half of the rarest chunks come last. | The two restored scenarios also judge means: 73, 86 and 97 s for 2, 3 and 4 copies, and 50, 57 and 70 s on mixed links. |
| A median may exceed the next one by as much as that of a planner with full knowledge | Yes: with slow sole sources the planner fails the old check too. | Unchanged. It is the old check wherever the planner is in order. |
| The order is not judged with one position | Yes: groups that share no link cannot order their repairs. One position is only a comparison. | Unchanged. |
| The recipient check exempts a node for 90 s after its own link outage | Yes: an isolated node fetches what it believes to be rare. But the exemption also covered uploads. | It covers repair only. 40 seeds of `random-faults` pass. |
| A transfer is judged at the time when it was due | Yes: a paused sender answers old requests. | Unchanged. |
| `UnreachableNodeNamesTheCauseAndTheFix` waits 10 s longer | It was changed to require the detection of NAT, which takes two more rounds. | Unchanged. |

The scenario files got an MTU, more dishonest nodes and other shaper thread counts, and kept their
faults and limits.

## Sections and relayed nodes

| Test and change | Why |
|---|---|
| `NodeWithSlowDialsMakesFewAtATime...` became `LongPathDoesNotCountAsLoad` | It required the fault: a long path throttled joins. `SharedCoreTest` still covers real load. |
| `NewPositionMakesTheViewIncomplete...` became `ViewStaysCompleteUntilANodeWithoutBandsJoinsAgain` | A new band has no new neighbors. |
| `DistantHolderTest` and `GossipTest` became `PeerThatResumesAfterItsEvictionReturnsToAllTables` and `OneFalseReportMakesOnlyTheMonitorsDialAStalledPeer` | They tested heartbeats. Every sibling now has the 60 s that only co-holders had. |
| `OnlyClientMethodsAreDelivered` became `MethodsThatTrustTheirConnectionAreNotDelivered` | Relayed nodes repair through relays; `RelayCannotPoseAsAnotherCaller` guards that. |
| Fixtures with 1 or 2 positions use `section_depth` 2 | That is now what makes a table partial. |
| The admission checks accept an undialable node as a relayed sibling | With `relayed_nodes` off they are unchanged. With it on they also fail for a relayed bucket entry. |
| `liveness.healthy_peers` allows the eviction of a node whose relays all had faults | No peer could reach it. |
| A fault's `fraction` counts relayed nodes. `withheld-quotes` and `refused-quotes` have 15 and 23 dishonest nodes, not 10 and 15, and `overload` 32 clients, not 21 | The holders are half as many again, and the shares stay the same. A fault's `count` is unchanged. |
| `test_firewall.py`, one port mapping test, two handoff tests, `CheckerTest` and the scenarios `unreachable-signers` and `signers` set `relayed_nodes` off | They are about unreachable nodes. |
| CI runs `shared-core-storm` with `relayed_nodes` off, as it was calibrated | **It fails with them on**: see [the journal](../decisions/relayed-nodes.md#saturated-cores). |
| A simulated machine whose disk is replaced loses its NAT mappings | That fault never hit undialable nodes before. It avoids a [known limit](../../docs/design/reachability.md#limits). |

## The cost under faults

With prices of 100, 136 and 244 on 20 nodes, ten files cost 0.39 to 1.14% more than without faults,
and four of them missed the 1%. Ten positive differences looked like a bias in the price rule. That
guess was wrong: all ten runs restart the same few nodes. With the prices assigned to the nodes in
the two other rotations, six runs gave -0.42 to +0.18%. A restarting node leaves its groups, whose
true prices then differ, and one node of 20 is in a quarter of all groups. On 60 nodes the
difference is -0.09% for 2,000 chunks and +0.05% for 80,000.

## Changes since `8ab8165`

Read in full by someone who wrote none of them: `git diff 8ab8165 -- tests '*_test.cpp' src/simulator`.

| Test and change | Was the old test wrong? | Now |
|---|---|---|
| `4a2b8a4`: the simulator excuses a failed read if the replica was written after the read's last request to that node | Yes: it sampled replicas after the read had ended. But the new rule also excused a read that never asks that holder again. | The excuse ends 20 s, one round of attempts, before the read does. `P1FailsIfTheReadStoppedAskingTheHolder` tests that. |
| `not_found` is a violation for every read, in both checkers; `group-outage` lost its own assertion of that | Yes: it allowed `not_found` while all holders were absent. | Stricter. The general rule covers the removed assertion. |
| `NotFoundNeedsAPlausibleMajority` and `WithoutTheLedgerAMissIsOnlyUnavailable` were replaced | They tested the removed answer. | Stricter: `unavailable` after 20 minutes of absence. The stalled disks kept a test. |
| The catch-up tests count votes instead of denials | Denials no longer exist, so the old count could not fail. | As strict: a node denied exactly where it could vote. |
| A simulated receipt needs an intact replica | Yes: a corrupt one passed. | Stricter. |
| `881cbf5`: the duplicate test counts the slow node's bytes instead of all transfers | Yes: the node rightly passes the chunk on during the 10 s of the test. | As exact for that node. `OneCopyOfAnUploadReachesAllHoldersOnce` still counts all transfers. |
| `70c1a49`: `test_upload_limit_holds` fetches from the node directly, at 512K instead of 256K | Yes: a client may fetch nothing from the limited node. | Stricter: the same bound, without the node's start in the elapsed time, on over 2 MiB of verified chunks. |
| `ResumeKeepsChangedFileAndFollowsNoLink` expects `replaced` instead of `replaced/clip` | No. The product now reports a directory that it cannot create, once, instead of each file below it. | As strict: an exact list, and the same assertions that nothing is overwritten or written outside. |
| `test_newer_state_files_are_ignored` was removed | Yes: it required a node to replace a newer file. | Stricter: each of the three state files must be refused and unchanged. `TreatsDamagedValueAsMissing` still covers damage. |
| The fixture `0.1.0.tar.xz` was regenerated | It lacked tables. Replacing a frozen archive can hide a break, so the old archive was tried. | With the old test file, the programs of `26d2096` pass 14 of its 15 tests. The other is the removed one above. |
| `StoresFullPiecesAndRootLast` was replaced | No. The root is now written once the data is paid. | The order protected the link. Three tests require that no link is returned before all chunks are saved and the source is unchanged. |
| `NamesFileThatChangesAfterItWasRead` counts payments instead of stored chunks | The chunk's transfer is now cancelled after its payment. | As strict: the root is still not paid. |
| `StartThatSaturatesTheCoresDoesNotCollapse` allowed 9 evictions, after a draft that allowed none saw one | No: all its peers are healthy. The product has since been fixed. | None again. Seeds 1 to 20 pass. |
| The test bed's segment reader accepts record version 2 | The format is new. | As strict: it follows `docs/reference/storage.md`, and checks the same checksum and hash. |
| `NewerRecordFormatIsRefused` uses version 3 | Version 2 exists now. | Unchanged otherwise. |
| The lookup tests call `find_nearest` instead of `connect`; long tests moved to campaign programs; `test_flood.py` uses the harness | No change: the same call, sizes and limits. | |
| `scale-5000` was deleted after a run with two failed checks, and later restored unchanged. `full-scale` starts its nodes within 840 s instead of 240, and `scale-1000` uploads 0.7 GB instead of 2.9 GB | Only `scale-5000`'s timeout for the final reads was wrong. The others were sized to the machines at hand, the start after a faster one had saturated them. | **Lighter.** They measure and are not regression tests, but their results say nothing about a faster start or the old load. Both files are restored; the variants that ran are `full-scale-one-core` and `scale-1000-light`. |

Of 1,500 seeds with the tightened read rule at `26d2096`, 1,499 passed. Seed 515 is a false alarm of
`4a2b8a4` itself: the requests of concurrent reads of one client and address are not told apart, so a
request of another read, 0.35 s after the write, counted against the failed one.

`69b9356` had another second reader. It times `P3.standbys` from the detection of a
corrupt copy: a standby cannot replace a copy before a read has found the damage, `P3.repair` counts
alike, and the run that had failed passed with the product's fix before this change.

## Changes since `af68efc`

Read in full, up to `7e5af0a`, by someone who wrote none of them. No existing scenario file, checker rule
or frozen archive changed. Changes that only add a test or move a header are omitted.

| Test and change | Was the old test wrong? | Now |
|---|---|---|
| `ca6d1d9`: the simulator's read rule excuses one request after the replica's write for each concurrent read of the same client and address | Yes: it blamed a failed read for another read's request (seed 515 above). | **Slightly looser, and justified.** A request does not name its read, so a concurrent read that never asked this node also excuses one. The rule is unchanged without concurrent reads, and the limit of 20 s still applies. `AConcurrentReadExcusesOnlyOneRequestAfterTheWrite` fails a second request. |
| `OneCopyOfAnUploadReachesAllHoldersOnce` | It was not changed. The product's delay before an offer was shortened instead. | As strict: 60 s and exactly 700 transfers. It runs one seed, and [one of 120 others](../decisions/storm-repair.md#offers) takes 76 s. |
| `f142a04`: the tests that give a file a newer version ran on one archive instead of on all | No. It saved time, but the remaining archive does not cover a store with only records of version 1. | `test_newer_file_is_refused_and_unchanged` runs on `0.1.0` again. `0.1.0-prepaid`, which has the same kinds of files, replaces `0.1.0-record-2`. The other refusals do not depend on the archive. |
| `DropsConnectionThatWasSilentUntilTimeout` was split | No. The product now keeps a connection whose request the peer's kernel has acknowledged. | As strict: the old assertions hold for an unacknowledged request, and a second test bounds the new case. |
| `ANodeThatHasNotFailedIsNeverDropped` calls `is_confirmed` instead of `is_unanimous` | The function was replaced. | As strict: a majority now suffices for it, and it must still be false. |
| The lookup test counts the exported cache instead of a statistic | The statistic was removed. | As strict: the same index and bound. |
| The test bed reads the wallets and catalogs beside the final reads, not before them | It could overrun the other hosts' end. | As strict: the thread is joined before the ledger check. |

`daeb32a` and `1dc0a8b` only add tests. One of them, `NodesThatDiedDuringAPartitionHardlyDelayItsHealing`, was reduced from
200 to 120 nodes in the second commit, with the same limit of 80% after 20 s.

The record of the last run with 30,000 nodes was [edited](scale-0.1.0.md#what-was-missed): one `host_resumed` became `host_ready`.
By the checker's code that loosens no check, provided that none of that host's nodes had run, and it makes `liveness.evictions` cover the
start. Omitting the aborted attempt does remove one reason for an invalid run, which is invalid anyway.

The simulated transport also changed. Each change was compared with `src/transport`:

| Simulated | Real | Verdict |
|---|---|---|
| A refused or dropped dial costs its caller no handshake (`c2fc6cf`) | `Connection::start_tls` runs only after the socket has connected. | Justified. |
| The listener drops a dial whose call has timed out (`9ddfbc6`) | It skips a handshake that the dialler has closed. But `OutboundConnection::handle_silence` keeps a pooled handshake open after its call's timeout. | Exact for fresh connections, which routing's checks use. For pooled ones the model is **too cheap** in CPU time, and too pessimistic in that no connection results. |
| A connection survives an acknowledged call without an answer, for 30 s of silence (`d6f8f9d`) | The same, with `max_silence_duration`. | Justified. The simulated acknowledgement takes no time and is never lost, so it is **optimistic** on slow or lossy links. |
| A client has 256 dial slots instead of 64 (`7171c83`) | 128 by default, and 256 from 8,192 NAT entries. | Nearer than before, but twice the default. |

These differences weaken no assertion. They make simulated figures for overloaded nodes optimistic, so those
need the test bed's confirmation.

## The stricter checker

No existing scenario changed its nodes, workload, faults or seed. These rules were replaced; [checker.md](../decisions/checker.md) has the reasons.

| Test and change | Was the old test wrong? | Now |
|---|---|---|
| A late or lost host of nodes no longer makes a run invalid | Yes: machines fail, and the promises cover that. | What its nodes did after their last event is not judged. A lost host with the ledger or clients still makes the run invalid. |
| `P1.deletions` allows a node that is over 80% of its own `capacity` to delete | Yes: it knew only the test bed's full disks. No earlier scenario fills a capacity. | Stricter: either kind of deletion needs 5 other holders. |
| The smoke test's list of optional checks became the scenario's `required_checks` | An optional check could be undecided. | The same checks are required, and none may be undecided. |

## The catalog on the nodes

No workload, timing or seed changed; [catalog.md](../decisions/catalog.md) and [erase-verdict.md](../decisions/erase-verdict.md) have the reasons.

| Test and change | Was the old test wrong? | Now |
|---|---|---|
| The checker's rule that every stored chunk has a payment row also accepts a catalog record | No. Nodes now store those records without a payment. | **Looser by exactly those addresses:** the checker hashes each value of at most 2 KiB in the books itself. |
| `test_interrupted_put_is_listed_and_resumes` expects death by SIGINT, and status 75 for SIGTERM | Yes: status 75 lets a shell loop start the next card. | As strict, for two signals. |
| The tests of standard input use one byte instead of none | Yes: an empty stream is a failed producer. | A new test requires the refusal. |
| The test card's dangling link points into the card, and the archived cards exclude theirs | Yes: a link that leaves the source must deny the verdict. | A new test requires the denial. |
| The archived `ls` and `wallet balance` are compared without their new members, and `ls` in any order | Two archived uploads have the same name and second, so their order was accidental. | Every archived member is still equal. |

## Slots in place of cells

| Test and change | Was the old test wrong? | Now |
|---|---|---|
| The replication tests run on `sim::Cluster` | No. Their hand-made node duplicated the chunk service. | The same faults and limits, on whole nodes. Node ids differ, because the ledger issues them. The false lists and proofs are those of the new requests. |
| `TenfoldGrowthNeverDisplacesTheOnlyCopy` became `…NeverHides…` | It required a mechanism: joiners fetched for their intermediate groups. That makes a large join or an upgrade copy the network many times ([slots.md](../decisions/slots.md)). | Whenever no active holder has a chunk, a real client must still read it. The mass join's limit fell from 18 transfers per chunk to 10. |
| `SparseRange` uses two sections | Known ranges around positions are gone. | The same node counts, failures and limit. |
| `MostRoutineComparisonsNeedNoDial` became `AnIdleNodeComparesOnceAMinute` | No heartbeat keeps a connection open any more. | The same bound of one dial a minute. |
| The `bandwidth` scenarios allow 1.3 times the bound plus 60 s, not 1.5 times | With even placement the bound of `bandwidth-short-mixed` is 32 s, less than the detection of a failure. | Stricter for a bound above 300 s, and looser in ratio below. |
| The simulator judges a quote's signer from an upload's first call, not its last | Yes: the quotes belong to the call that paid. 8 of 640 seeds blamed a signer that was displaced afterwards. | Receipts are still judged from the last call. |
| `AQuoteListsTheGroupAndExpiresOnTheLedgersClock` waits after it steps the clock | A step now counts as a suspension. | It also requires that the node refuses to attest at first. |

## The new upload path

| Test and change | Was the old test wrong? | Now |
|---|---|---|
| `OutsidersSignNothingWhileTheGroupIsHiddenFromTheClient` expects a saved variant instead of an error | No. `save_chunk` now chooses variants itself; its caller did before. | Variant 0 must not be the result, the receipts must come from the true group, and exactly one price is spent. |
| `AChunkThatWasPaidButNotSavedStaysPrepaid` waits 45 s instead of 20 for its 50 payments | Yes: it required payments to run 30 s ahead of the link. | It still kills the client with unsaved chunks, and resumes with nothing to spend. |
| `test_recovered_home_repeats_choice_of_variants` was replaced | It counted entries that are no longer written. | Stricter: a concurrent home, and one after a restored ledger, must pay nothing. It fails on 0.1.0. |
| `OnlyMembersAttest` expects `wrong_group` only for a store without forwarding | No. An outsider may now coordinate. | It also requires that such a coordinator signs and keeps nothing. |
| `P1.verified_holders` lets a standby's copy count for a member's | Yes: it required the rule that made `verify` fail on most large files. | Fewer than five copies among the seven holders must still be reported. |
| `FaultsDoNotChangeTheCost` no longer fails when the total is over 1% *below* the cost without faults | Yes: a restarting node leaves its groups, which changes their true prices. With the new placement that made 20 nodes 0.9 to 1.1% cheaper. | The upper limit stays, and each chunk must cost exactly the true price of its group without some of the restarted nodes. |
| The simulated download keeps `get`'s own number of fetches running, not a window of 256 in order | Yes: `get` writes out of order. | The same checks. Simulated read rates are not comparable with those of 0.1.0. |
| The tests of `TransferWindow` were replaced | They tested a target duration, which is gone. | `concurrency_controller_test` covers changing rates, a hidden queue, a long path and an outage. |
| The relay tests bound the uploader's dials instead of requiring 50 relayed calls of it | No. Stores are no longer relayed: a connected node coordinates. | The reader must still relay, every faulty relay must be used, and the time limits are the same. |

## Independent check of the changes since release 0.1.0

This review was separate from the changes. It covers the differences since `2f6a5d8` in the checker, test bed, scenarios and simulator, and in the
membership, replication, client, node and ledger tests. The names of all tests were compared too, to find dropped ones. The move of the
source tree changed no number. The entries of the sections since "The stricter checker", and of "Sections and relayed nodes", are as
strict as what they replace, except for these.

**Strictness was lost, and is restored.**

| Test | What it let pass | Now |
|---|---|---|
| `P1.retrievable`, after parity | A read that no node served still succeeded, from parity or a mirror. `P1.handoff` shows that a node lists the chunk, not that a reader finds it. | The client logs each rebuilt chunk, which is judged as a failed read. The broken build `masked-read-failure` succeeds in every read and fails the check. |
| Lost hosts: repair | The loss of any host within 10 minutes of the last fault gave every chunk 10 more minutes. | Only chunks with a holder or member on that host get them. |
| Lost hosts: their number | A crash or excess memory after a host's last event is unseen, and any number of logs could be missing. | `resources.hosts` allows a tenth. Within that, such a crash stays unseen, so a report must give `host_faults`. |
| `liveness.*_peers`, `admission.withdrawn_peers` | They judged the neighbors of 16 positions, but a node now shares chunks with its whole section. | They judge every listed peer of the section. |
| `liveness.healthy_peers` | A relay with a full or slow disk counted as lost, which excused the eviction of its nodes. | Only a fault on the path to a relay counts. |
| `unreachable-signers` | With relayed nodes, its signer was reachable again after a minute, so nothing tested a handoff. | It sets `relayed_nodes` off. `relay-failures` has the relayed survivor. |
| `IsOfferedPastItsCoordinatorAndADeadHolder` | It accepted a push to any node in place of an offer to the third holder. This change was not recorded. | The old assertion, which passes. |

**Looser than before, and accepted.**

| Test | How much | Why |
|---|---|---|
| `bandwidth-short`, `-mixed` | They take 145 s for a bound of 96 s and 115 s for 74 s, so both miss the old limit of 1.5 times. The new one allowed 184 and 156 s. | The old limit had no term for detection, and release 0.1.0 misses it too (110 s for 62 s). Without relayed nodes, as before, they now also may not exceed the bound by more than half or 60 s, which is the old limit for any bound over 120 s. With them `-mixed` missed that too (145 s for 81 s), so it is not applied there: the bound ignores that relayed nodes cannot dial each other. |
| A replaced disk clears a simulated NAT's mappings | It removes a case that the product fails: a node that loses its state behind a NAT that admits all recent contacts claims to be dialable. | Release 0.1.0 has the fault after any restart, and its simulator forgot the mappings at every one. It is a documented limit, not a passed test. |
| A fault's `count` | It is a third less of the holders. The simulator's `close_firewall` does nothing to a node that is already relayed. | The faults that decide a scenario's severity are fractions. |
| The simulator's failed reads | A relayed holder counts only if it had the chunk when the read began. | Dialable holders are judged as before. |
| The tests of `TransferWindow` | No unit test succeeds the two in which transfers are slow or uneven. | The controller no longer sees durations. `LossyPathsAddOnlySecondsToAShortUpload` covers the effect. |
| `P4.stored_rows` | Catalog records are unpaid. | The checker derives their addresses from the books, so a lost payment still fails. |

**Admission.** With `relayed_nodes` off the checks are the old ones. With it on, an undialable endpoint in a table and a false claim to be
direct still fail, as `admission-without-dial` shows. Two things are judged only in simulations: a running node whose relays are all blocked
(`blocked-relays`), and a relayed bucket entry, for which the test bed believes the node's own `is_sibling`.

**Other points.** The 180 s for a revocation and a handoff are new checks, where nothing was judged before, and agree with the
documented "within minutes". The two required checks that were dropped had never been required, and other scenarios require them. The ledger's
`ChunkThatWasNeverSentIsMissing…`, the empty payout of `RetryExportsSamePayout` and the refusal of a FIFO required behavior that was changed on purpose, and each
has a successor. `OnlyHoldersPassAudits` still requires that the cheater earns nothing. The test bed's expansion of compressed receipts cannot hide a
violation, because their signatures are verified afterwards.

This reader loosened one rule, which [another has checked](#the-two-loosened-checker-rules): `P1.handoff` skips an inventory that may have begun before the chunk was saved. On a
saturated machine one took 16 s instead of 5, and the check failed on an intact build. `no-handoff` still fails it.

### Later changes, up to `c3942de`

| Test and change | Verdict |
|---|---|
| CI's `shared-core-storm` has `relayed_nodes` off | **Not as strict.** It is the old run, but no longer of the default network, on which it fails. The system has to be fixed. |
| `NodeBehindStatefulNatStaysRelayedAfterItLosesItsState` has 3 rounds, not 4 | **Looser.** It was cut after its fourth round failed, and the test was not wrong. That is the same open fault as the admission failure of `crashes`: a [limit of the self-check](../../docs/design/reachability.md#limits). |
| `nights` does not time a joiner's activation before its first catch-up | Looser, and right: bandwidth bounds that catch-up. The scenario is new, and still judges the groups. |
| `overload` has 32 clients | Stricter. The workload grew by half, but relayed nodes rarely coordinate, so the capacity did not. It stays, and the run with 21 is reported beside it. |
| `P1.verified_holders` counts standbys | It follows the new rule of `verify`. It compared the holders with the reported group, which may be short; now with 5. |
| `FaultsDoNotChangeTheCost` has no lower limit | As strict for the payer. Nearly every node restarts, so the new check of each price excludes little. |
| `test_put_and_get_work_with_few_descriptors` was replaced | Its successor is harder for `put`, but had no `get`. That is restored. |
| `P1.group` takes no signing time from inventories if the test bed destroyed the copy first | **This reader's change, after a failed run;** [checked and tightened](#the-two-loosened-checker-rules) since. The old bound put a signature after the moment at which the client already had it. |
| The simulated download, `PassOfAContactedWitness…` | They follow the product, with the same checks of the results. |

### The two loosened checker rules

Checked by someone who wrote neither. `test_inventory_times.py` has 8 cases, of which the old rules fail 4 and the loosened ones 3.

| Rule | Was the old rule wrong? | Was the new one as strict as the promise? | Now |
|---|---|---|---|
| `P1.group` (`b4f291a`) | Yes. In `shrinking-sections` a signer was rolled back at 179 s and first listed the chunk at 272 s, so a receipt that the client had at 183 s was dated a minute later. | **No.** Any rollback or wipe, even before the payment, discarded all inventories, so that node could sign long after it had become unreachable or revoked. | Only a destruction after the payment counts, and the inventories before it still bound the signature. |
| `P1.handoff` (`5f755d1`) | Yes. An inventory has the time of its end, so a slow one may have read the nodes before the save. | Yes. A host's inventories are sequential, and only the one that overlaps the save is skipped. But under both rules a chunk without a judged inventory counted as passed. | Such a chunk is not a case. |

Both tightened rules pass on the final records of `shrinking-sections` (read without the books), `crashes` and `absent-holders`, and the old
`P1.group` reproduces its one violation. The other final records and the broken builds were not judged again.
`P1.group` still assumes that an inventory takes at most one interval. A slower one can cause a false failure.

`P3.repair` needed no change. `test_repair_is_required_while_one_holder_is_alive` shows that it fails for an unrepaired chunk whose only
holder is undialable, slow or was once full, and excuses it if that holder is dead.

## Independent responders

`WarmClientNeedsOneSmallReply` became `WarmClientNeedsTwoSmallReplies`, with both limits doubled: one reply was the fault that `CollusionTest` shows.
The simulator counts received payload bytes after the downlink's queue ([first-byte.md](../decisions/first-byte.md)). `verify-card` now has a third of its nodes relayed.

## Admission, liveness and the looser entries

The checks were compared with those of `2f6a5d8` by someone who wrote none of them. The tightened rules below are that reader's own, and each has a falsified record.

| Check | Compared with 0.1.0 |
|---|---|
| `admission.tables` | As strict: an undialable endpoint fails as before. The test bed believes a node about its sibling range; `AreSiblingsButNeverInABucket…` checks that range too. |
| `admission.states` | **Was looser** with relays: a node could be `active` with no path, if it had once been `relayed`. That fails now. |
| `admission.withdrawal` | As strict. It now also requires that a node whose port opens is no longer relayed or unreachable after 120 s, unless it had a stateful NAT. |
| `admission.withdrawn_peers`, `liveness.dead_peers`, `liveness.returned_peers` | Stricter: the same limits, for the whole section and for relayed nodes too. |
| `liveness.active` | Stricter: a node that stopped answering kept its last values for ever, and now for 60 s. |
| `liveness.healthy_peers` | As strict for dialable peers. A relayed one is excused if each of its relays had a fault within 120 s, even at different times. `busiest-relays` and `faulty-relays` have no such excuse. |
| `liveness.evictions`, `liveness.failed_disks`; `lookups.exact` without lost hosts | Unchanged. |
| The simulator's table, state, signer and recipient checks | As strict, with the same 60 s, 90 s and 10 minutes. A node must also end on the right path, and an unreachable signer fails. |

| Entry that was marked looser | Now |
|---|---|
| A replaced disk cleared a simulated NAT's mappings | **Restored**, with [the fix](../decisions/routing-self-check.md#a-lost-disk-behind-a-nat-that-remembers). |
| `NodeBehindStatefulNatStaysRelayedAfterItLosesItsState` had 3 rounds | **Restored** to 4, which fail without that fix. |
| A fault's `count` | **Restored.** Twelve scenarios of 0.1.0 now have `dialable_count`: as many dialable victims as then, and the same share of the relayed nodes. Without relayed nodes the victims are those of `count`. The scale runs keep their totals, and a closing port can only hit a dialable node. |
| The simulator's `close_firewall` | **Restored:** it draws a dialable node. |
| `FaultsDoNotChangeTheCost` had no lower limit | **Restored** on 60 nodes. On 20 it was wrong: the true prices fall by 1.2%. |
| `bandwidth-short`, `-mixed` | **Still looser.** Without relayed nodes the first took 150 s for a bound of 96 s, which misses the old 1.5 times. |
| The simulator's failed reads, `nights`, `P4.stored_rows`, the tests of `TransferWindow` | Unchanged. The first three excuse only what 0.1.0 did not have, and the last has no subject. |

## Nights and cheaters

| Change | Reason |
|---|---|
| The scaled link of the `nights` scenarios serves fetches by their rank, and also scales those through relays | The old one passed an arbitrary fetch ([nights.md](../decisions/nights.md)). Weights and rates are the same, and a retry now costs 3% of the link. |
| `nights`, `nights-most` and `nights-full` have 86 dialable and 43 relayed nodes, not 128 dialable ones | The default network. `nights-short` keeps its nodes and seed. |
| They also require no failed read, the repair bound after departures and, in `nights`, the hourly goodput | Stricter. `nights-most` and `nights-full` keep their checks. |
| `nights-full` raises the clients' price cap before it checks the recovery | **Looser.** With 129 nodes, seed 1 failed: one upload was refused again and again with the price of 676, as the default cap is meant to do from 80% full. Every upload must still finish. |
| The new `nights-long` judges the second week's mean repair, and allows one price step | **Looser** than its first form, which failed: on 48 nodes one replacement moves 5%, and two weeks of uploads fill the disks beyond half. |
| The suspension campaign runs three seeds, with a third of the nodes behind NAT; its cheaters also cheat through relays | Stricter. The slow node first waits for 16 chunks, which its readers need. |

## The scenarios for many machines

| Change | Reason |
|---|---|
| `full-scale`, `one-section` and `two-sections` replace `full-scale`, `full-scale-one-core`, `storm-one-core`, `scale-idle` and `scale-5000` | They add CUBIC, silent hosts, whole reads of 80 GB, a doubled load and three required checks. The storm is 1,500 of all 30,000 holders. |
| The rehearsals' start takes 600 s and slows down, with 39 nodes a host | **Changed after three failed runs** with 330 s and 43 nodes a host, which was a faster start than the full size's. It now equals that. [Those runs](scale-0.2.0.md#the-start-of-one-section-collapsed) led to fixes. |

## Quotes of colluding members

`CollusionTest.ColludersQuotesDoNotConfirmAGuess` failed after other changes had shifted its random ids. The client had ranked the true
group, but a colluder was a member of it, and the test forbade every colluder's quote. A member's signed quote counts by design.
The test now forbids the quotes of colluders outside the true group.

## A second reader's verdicts on the changes since `7096fca`

The reader wrote none of these changes, and read the difference of every test, scenario and check.

| Change | Verdict |
|---|---|
| `dialable_count` in 12 scenarios | Stricter: the old number of dialable victims, and relayed ones besides. `mass-join` now kills more founders than a chunk has copies; a chunk that loses all is counted, not judged. |
| `admission.states`, `admission.withdrawal` | Stricter, each with a falsified record. No check requires a node to go direct after it had a stateful NAT. |
| `PassOfAContactedWitness…` expects relays one round later | As strict. It still fixes the round, and now forbids the early use that left dialable nodes relayed. The scenarios' 120 s are unchanged. |
| `WarmClientNeedsTwoSmallReplies` | Looser, and right: one reply let colluders confirm their own group. The limits per reply are the same. |
| The simulator counts bytes after the downlink's queue, and a contact only once connected | Right: a process sees neither sooner. No limit changed. |
| `verify-card`, `link-reno` and the simulated `overload` have relayed nodes; `shared-core-storm` runs with them in CI | As strict or stricter. `overload` also has 32 clients for 21, and a limit on goodput. `verify-card` has not finished at its new default size. |
| `member_copy_ratio` | A figure, not a check. The ratio of bytes, which is lower, is still reported. |
| `nights-long`: the week's mean, and one price step | Looser than its failed first form. One step was the goal all along. The goal for repair holds only as a mean: days 9 and 10 moved 4.9 and 6.0%. |
| The same commit dropped that scenario's checks of activation, of the repair bound, and of failed reads and uploads | **Looser without a reason; restored.** The recorded run had violated none of them. |
| `nights-full` raises the price cap | Looser, and right: `price_too_high` is a documented end of an upload, which the simulated user retried for ever. The limit on a call's duration still finds a hang. It shows recovery only for clients that accept the price, and the failed size has not been run again. |
| The scenarios for many machines | Stricter in checks and faults. **Looser** in three ways: the rehearsals start more slowly and less densely than the runs that failed; the storm takes 5% where the one-core scenarios took 7.5%; and no card is read back whole. Nothing shows that the fast start now works on real machines. |
| `OnlyMembersAttest`, the forecast's and the failure detector's tests, the tests moved out of `node_test.cpp` | As strict or stricter. |
| `ColludersQuotesDoNotConfirmAGuess` lets a true member quote | Right. It still fails when `guess_holders` skips the section's listing, which the reader tried. |
| The new `test_relays_keep_their_upload_limit_and_memory_budget` | **Weak.** All relays together carried 17 MiB, less than one pool, and the busiest 39% of its allowance. With the limit off they carried 5 KB, so neither upper bound has been seen to fail. It shows only that limited relays work. |

`mass-failure` has two more uploads of 200 MiB, which is this reader's own change. Parity had rebuilt all six chunks that one run lost, so
the required `P2.errors` had no case. Its seed, faults, limits and other uploads are the same, and there is more to repair.

## NAT mappings of a changed address

`random-parameters` seed 6962 failed admission at `bcfdc73`: a node behind NAT got a new public address, then lost its disk. The first guess blamed the
simulator, which kept the old address's mappings. It now clears them, as a real NAT does, but the seed still failed. The cause was in the product: peers
remembered the NAT only by the endpoint in the old record. They now remember it by the node's id too. A node that gets a new address and, before its
record has spread, a new identity as well can still pass as dialable while its mappings last.

## Relays that restart at once

In `clock-skew` seed 4687 at `bcfdc73`, the three nodes that restart with empty disks were the three relays of one node. It had no relay for 3 s, its peers
evicted it, and a copy went to the next rank. The ground truth called the node reachable throughout, because the relays restart in no time. It now
counts no relay that is still probing, as it counts no dead one.

## Copies that arrive late

`IndexOfSuspendedNodeOrFailedDiskIsNoCopy` tests which indexes the census believes. It assumed that all copies exist 10 s after an upload. At `3936827`
six of 480 arrived between 10 and 15 s, within the 30 s that forwarding may take, and the test failed. It now waits up to those 30 s until the six
working nodes, the suspended one too, hold every chunk, and then expects the same histogram. That is looser in time and as strict about the census.

## Too few relayed reads

`FaultyRelayTest.CostsOnlyTime` requires over 50 relayed reads, to show that relays were exercised. At `3936827` its four cases had 53, 57, 69 and 46,
so the last failed, with every byte right and in time. Adding the calls that faulty relays lost gave 47, and was dropped. The reader now has a quarter
fewer connections and dials, and relays 98 to 176 calls. Every limit is unchanged, so the case is harder.

## The second reader's verdicts on the last changes

| Change | Verdict |
|---|---|
| A new address clears the simulated NAT's mappings | Right, and it hid nothing: replayed on `bcfdc73`, seed 6962 fails with it, and passes with the product's fix. |
| A probing relay is no working path | Looser, and right: nobody could reach that node. Seed 4687 passes with an identical trace. |
| `IndexOfSuspendedNodeOrFailedDiskIsNoCopy` waits up to 30 s | Looser in time, which was not its subject, and within the product's bound. It now also asserts every copy. |
| The reader of `FaultyRelayTest` has fewer connections | As strict: a harder workload under the same limits. |
| `ShedsCallsWhileDialsStall…` | It follows a changed mechanism, still with exact counts, and allows 5 s for the recovery instead of 30. |
| `section-storm` starts over 150 s instead of 40, and restarts over 60 s instead of 30 | A gentler setup. The storm, the links, the 640 s after it and the limit are the same. |
| `year-one` stores exactly its share of chunks | Right: it had rounded up to a batch, by under 1%. |
| The simulated `slow-downlinks` and `section-storm` time the repair of every group again | As strict: the rule of `7096fca`, with the same limits. |

`P3.restart_traffic` now counts a store that shrank as having gained nothing, which is this reader's own change. In `nightly-absences`, a node deleted 8 MiB of
surplus copies 100 s after its restart. Its limit became negative, so it failed with 0.3 MB received, as it would have with none. The check passes on that record now.

Another reader confirmed that change, and these three: the uploads added to `mass-failure` only add cases; `DropsConnectionWhoseRequestIsNotAcknowledged`
drops segments by `IP_MINTTL`, which needs no root; and `SlowOrBlackHoled…` no longer leaves a dangling callback. No assertion changed.

## The count of a grace period

`test_report_counts_the_uses_of_a_grace_period` failed once: its falsification makes relayed nodes unreachable, and that run had a chunk with only relayed holders.
It now requires exactly one use by the failed read, and a total that adds those chunks. A second reader found it as strict about the read,
but their number unbounded, so the record now bounds it.

## The price cap of `nights-full`

The raised price cap is undone, so the recovery is judged with the clients' defaults again. That form failed on 129 nodes with seed 1 in 0.2.0, and passed at c42e4b5.

## Changes since release 0.2.0

Each verdict is that of an independent tester (a model) who did not write the change.

| Test | Verdict |
|---|---|
| `smoke` observes a late repair; the test bed's `revoke` passes `--force` | As strict |
| 14 of the fault tests in `tests/faults/`, compared with their finders' scripts | The same triggers and verdicts. As in the scripts, `ledger_on_old_disk_serves_old_books` and `minority_joiners_sign_receipts` pass on any refusal |
| `path_patterns_test`, `network_test` (stale balance), `test_client_outage` (`ls` without the ledger), `test_client_gateway` (`Last-Modified`), `test_client_drive` (`--trust-cache`) | The old ones asserted, or relied on, the bug |
| `hostile_manifest_test` | Slightly looser, as the fix requires: the failure of one entry counts |
| `test_killed_get_resumes` | Stricter: it proves that the written pieces are reused |
| `payout_file_test` | Stricter on dates |
| `test_client_variants` | Stricter on money, but only a unit test now covers the refund of a second variant |
| `SuspensionTest.Cheaters*` starts its cheater before the upload | The same assertions, but it no longer covers a cheater that joins later, which now never becomes active |
| `test_upgrade_counts_no_unsent_chunk_as_lost`, `test_node_health`, `test_format_versions`, and the set-up of the ledger's, the HTTP server's and the node's unit tests | As strict |
| The storage, catch-up and overload tests of the nodes | Stricter, or the old ones asserted the bug |
| `Source.ItsHandoffKeepsTheBandwidthBoundOfRepair`, a new test | Weaker than at first: 450 s is an expected failure, and only 500 s fails. It has four seeds and a limit on bytes |
| `ModelTest` | Exact, but it copies the rule for spent earnings |
| `test_one_subnet_holds_one_copy` puts the dialable node into the announced subnet | As strict; it fails on 0.2.0 |
| `test_ledger_postgresql` in shards; `certificate_test`; `state_database_test` | As strict |
| `bank_export_test`, `catalog_test`, `last_copy_check_test`, `network_test`, `catch_up_test`, `model_test`, `overload_test`, `listener_test`; the tests of mapped writes, layered caches and the path prefix | Stricter |
| `test_ledger_administration` (balance after a restore), `paced_transport_test`, `test_kit_recovers_home_lost_after_rotation` | The old ones asserted the bug, or required a disabled kit to work |
| `PayoutTest.TransferDuringRestoreDoesNotOverdraw` | One tester saw a lost guarantee: repeated transfers were refused. After that fix, another judged it stricter |
| `test_misread_card_yields_its_name` | Its case now ends with `source_changed`; an added case covers the rename |
| `LeaveVerdict.IsWithdrawnForOneChunk*` lets the holders notice their loss | Narrower. The other case is now an expected failure of its own |
| The simulator's `bandwidth*` limit of 1.5 times the bound, and the daily checks of `nights-long` | Stricter than in 0.2.0 |
| `Repair.AJoinerReportsItsBacklog*`, `Fetcher.AJoinerFinishesItsCatchUp*` | Looser on purpose: standby copies may follow the activation. Member copies and the deadline are still checked |
| `fast-start`, a new simulation of the old start of `one-section`, without its storm | Its limit was raised from 5 to 15 minutes after a failure. The reviewer restored 5, and it is an expected failure |
| The checkers' exemption after a partition, and the excuse for lost relays | Stricter. The reviewer shortened the excuse from 149 s to the former 120 s |
| `test_replay_keeps_separate_deposit`, `test_import_before_replay_credits_once` | The same verdicts. The early import is now refused, so a unit test covers the reversal |
| `test_history_survives_lost_rotation`, `test_unreplicated_rotation_keeps_uploads_after_restore` also erase the nodes' change logs | The same assertions. The log now keeps a rotation, so the old fault no longer lost it; `test_restore_keeps_rotation` covers that fault |
| `test_exhausted_limit_survives_a_crash_and_is_not_exceeded`, formerly `..._and_the_node_stays_a_member`; `TrafficMeterTest.ALimitThatIsSetLater*` | The old ones allowed traffic beyond `monthly_traffic_limit`, and the first required it. Both now allow no byte. The node must be evicted, and return with its chunks |
| `test_read_succeeds_through_limited_relays`: 300 s instead of 400 | Stricter: the unfixed programs passed once with 400 s |
| `P1.group` bounds each sample by its recorded start, instead of by one interval | Its author holds it stricter for prompt samples; slow ones prove less |
| The shaper coalesces the TCP segments of one tick, and the runner has a higher priority than the nodes | Loss, queues and lateness still count single packets; receivers on fast links send fewer acknowledgments |
| `OneWayTest.MemberThatCannotDialKnowsItUntilItCan` waits for the admission before the convergence, both within the same 90 s | Changed after seed 1 failed: it converged after 3 s, by returning peers, and was admitted after 4 |

## Storage

| Change | Effect |
|---|---|
| The `bandwidth*` scenarios list the missing replicas before live nodes without relays leave the groups | Stricter: the bound of `bandwidth-short-mixed` falls from 106 to 81 s. The old list had copies that are never due, so the run did not end |
| The simulated store reports how many chunks have left it without a removal, as the real one does | `LeaveVerdict.IsWithdrawnForALossThat*` is unchanged and passes with it. Unread corruption is a new expected failure |

## Second reading of `1dede22` to `3825b90`

By a developer (a model) who wrote none of the changes, from their diffs. Added cases, removed markers and moved set-up are omitted.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| `5506cb4`: samples record their start | Yes: a sample can outlast its interval | Sound. Arrival times are tighter for prompt samples. A new node refutes a rank only up to the next whole sample: slightly looser, and all that the record proves |
| `5506cb4`: the runner's priority | Probably; that record is gone | The same limits, and the same priority for nodes and clients. It is unproved that the failures of `P5.silence` were the runner's |
| `74db316`: coalesced segments | Yes: its runs were invalid, not failed | As strict: rate, queue and loss apply first, and a frame is as late as its earliest packet. CPU figures are not comparable with earlier ones |
| `bandwidth*` lists missing replicas earlier | Yes: it awaited copies that are never due | The same factor, on a lower bound |
| `MemberThatCannotDialKnowsItUntilItCan` | Yes: it assumed an order | As strict: both conditions within the same 90 s |
| Two rotation tests erase the change logs | Their fault no longer lost the rotation | As strict |
| `test_exhausted_limit_*`, `TrafficMeterTest` | Yes: they allowed traffic beyond the limit | Stricter on bytes. The node's membership is given up by the product, not by the test |
| `test_read_succeeds_through_limited_relays`, `Source.ItsHandoffKeeps*` | No | Stricter |
| The simulated store's count of losses; the simulated transport's progress | They follow the product | No assertion changed. The simulated count is immediate, so `IsWithdrawnForALossThat*` does not test how soon a real store notices |
| `8b78e26`: the relay excuse | Yes: 149 s exceeded the former window | Stricter: the fault must lie within the sample's settling time |
| `ad8a127`: a mutation's anchor | Yes: it no longer matched | The same mutation |
| `1c22090`: `test_ranged_get_ends_when_holders_fail` | Yes: it passed if every `get` failed | Stricter, though one success of 30 suffices |

## Skipped under Wine only

A developer (a model) who wrote none of the seven skips accepts them all; the Linux runs are unchanged. Wine's own `cmd`
truncated a name of 300 bytes to 255, wrote past a bind mount, and listed a symbolic link as a file. It did open a name
with `:`, so the last reason is inexact, but Windows allows no such name. The Windows client was not run for this review.
Its handling of long names on exFAT and NTFS, of sparse files on a small drive and of listed links lacks these tests.

| Test | Reason |
|---|---|
| `test_ordinary_card_is_safe_to_erase_and_returns_identical`, exFAT and NTFS | Wine's `CreateFileW` truncates a new name to 255 bytes of UTF-8, also in a standalone C program on an exFAT drive where Linux stores 255 characters. The ext4 case still runs |
| `test_update_adds_files_below_a_bind_mount`, `test_sparse_file_fits_a_smaller_drive` | wineserver opens files outside the test's mount namespace: Wine's own `cmd /c copy` also bypasses a bind mount |
| `test_listed_symbolic_link_is_judged_by_its_target` | Wine's `GetFileAttributesW` reports a symbolic link as a regular file. The verdict is still denied, but names the link instead of its target |
| `test_refused_names_are_escaped_also_on_a_second_drive` | Its source has `:` and `?` in names, which Wine refuses to open, so the setup's `put` fails with `source_unreadable` |

## Returned nodes

`DepartureTest.RestoreWaitsForNodesThatHaveReturnedSinceLastCensus` now sends the report of the return itself, as its fixture does for the departure:
simulated nodes have no `DepartureReporter`. `test_cancelled_leave_ends_departure` covers the real node.

## Not yet reviewed: a lazy unmount

`test_init_refuses_drive_without_private_files` now unmounts lazily. With its fix disabled, the unmount failed in
2 of 2 runs, so the test ended before its assertions and left the mount. The assertions are unchanged.
