# Review of the changed membership and attestation tests

A model that wrote none of these changes compared each test with its version at 02ebdfc3, and asked whether it is as strict.
The review is by reading: no test was run against a deliberately broken build.

## Less strict

| Test or check | What it no longer detects | Assessment |
|---|---|---|
| `measure_lookups` in the simulator | A lookup that starts after a group has changed and returns the group from the start of the batch. | The old check rejected correct lookups, but this one accepts more than necessary. It should compare with the true group at each lookup's own start and end. |
| `RelayedNodeTest.RevokedRelayOfAnOldRecordIsNotCalled` | Requests to a revoked bootstrap node other than relay and dial-back requests. | Acceptable: relay use is still counted there, every request is counted at the other relays, and the known-bug marker became an assertion. |
| `test_every_report_shows_the_loss_of_all_peers_and_of_the_ledger` | Cached earnings that are still shown when the last peer is gone. | Acceptable: peers now leave before the cache expires. Only the wait's timeout bounds the expiry. |
| `DialabilityTest.MissingResultsOfContactedNodesDoNotRuleOutANat`, formerly `OneLostDialOfAContactedWitness...` | A delay of `kDropDeferral` before relays may be used. The old test required them at once. | Minor. `WitnessRoundTest` checks the round's classification. |

## Different requirement

| Test | Before | Now |
|---|---|---|
| `ConfirmedStallEvictsUnderSaturationOnlyAfterTheGracePeriod` | The second confirmed stall without a hedge evicts. | Eviction follows `kMaxGracePeriod`, with a lower and an upper bound. |
| `SaturationExemptsOnlyAPeerWhoseHostAcceptsConnections` | One dropped dial evicts. | It is reported, and evicts once confirmed. |
| `StallUnderOverloadEvicts{ASibling,ABucketEntry}...` | An unconfirmed stall evicts after the grace period. | That holds only for a bucket entry. An unconfirmed sibling must still be kept after 10 minutes. |
| `TwoRoundsInWhichOnlyContactedNodesPassShowAStatefulNat` | Three rounds show a NAT. | Two mixed rounds do, and one does not. |
| `PartitionedMinority.SavesOnlyWhatIsReadable...` | No attestation after 10 minutes, as an expected failure. | None in minutes 1 to 5. Later uploads are readable at the healing and repaired within 10 minutes. It asserts that over 200 copies needed that repair. |

The first three assert their new behavior exactly, but each permits a later eviction of a dead peer under load than 0.3.0 did.

## As strict or stricter

| Test | Verdict |
|---|---|
| The other ported cases of `FailureDetectorTest` and `DialabilityTest` | As strict. |
| `OverloadTest.*DelaysNoEviction` | Stricter: the false announcements also set `is_starved`. |
| `LateAnswerTest.*WhileDialsOfLivePeersTimeOut`, `test_verify_counts_copies_in_majority` | Stricter: only the known-bug marker is gone. |
| `test_minority_joiners_refuse_receipts` | Stricter: any failed upload passed before. It now checks the error, the receipts and the joiners' states. |
| `SectionHistoryTest.HalfOfTheNodes...` | As strict about the times. The isolation decision moved to `AttestationStateTest`. |
| `ReadTest.AChunkWhoseHoldersCannotBeAskedIsNotMissing`, `UploadTest.OutsidersSignNothing...` | As strict: blocking the relays restores the precondition, and the assertions are unchanged. |
| attestation_gate_test.cpp | Renamed only. |
| Mutation `admission-without-dial` | Equivalent by reading. The mutated build was not run. |
