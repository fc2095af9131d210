# One state machine decides whether a node is in the majority

**Problem.** Three places decided whether a node was in a minority: `SectionHistory` by its own memory, `CatchUp` by its peers' counts, and `MajorityCheck` by the ledger.
`BandController`, `Reconciler` and `RepairService` each combined them differently. Eight bug entries in this journal are gaps between them.
And a clean shutdown of 45% of the nodes stopped uploads for 275 s, because it looked like a partition.

## Options

| Option | Verdict |
|---|---|
| Only the ledger decides, and counts silent nodes for 5 minutes | By reading: restarts and repair must work without it, and `GrowingMinority` needs the peers' counts while it is down. All three inputs stay. |
| One machine with the three inputs | Chosen. All tests of the three old mechanisms passed unchanged at its first run. |
| A new field or state for a shutdown | Not needed. Any signed record without positions says that its node owns no address, and 0.3.0 already removes such a peer. |
| The stopping node calls every sibling | 470 handshakes for each shutdown. It calls its 4 subjects and 4 random siblings instead, and nodes resend recent withdrawals to new subjects. |

## Flags and timers

| | Before | After |
|---|---|---|
| Flags | 7: `is_isolated`, `needs_majority_check`, `has_started_`, `has_result_`, `is_outnumbered_`, `result_`, `has_answer` | 2: `needs_confirmation_` (stored as before), and `is_lost` of each absent node, which is new |
| Timers | 6: `kIsolationTimeout`, `kLedgerTimeout`, `kCheckBackoff`, the delay loop of `kMaxDelayFactor`, `confirmation_time_`, the conditional `grace_period` | 3: `kIsolationTimeout`, `kLedgerTimeout`, `kPollBackoff`. `kMaxDelayFactor` remains as a factor of the last, so a strict count is 4 |

The code is not shorter.

## What changed in behavior

- A node that lacks over 40% attests only while the ledger's *latest* answer confirms it. That replaced `confirmation_time_`, and costs up to 25 s after an outage of the ledger.
- It no longer attests while its first required call is running.
- One call replaces two, because the answer now separates the silent nodes. A ledger of 0.3.0 does not, so with it a mass shutdown still costs 5 minutes.
- A withdrawal is not stored. A node that restarts within 5 minutes of a mass shutdown is isolated, since it cannot know who has returned meanwhile.

**Tests.** `attestation_state_test.cpp`, `attestation_gate_test.cpp`, `ShutdownTest` (45% and 60% of 60 nodes, a third relayed).
`PartitionedMinority.DoesNotAttestAfterTenMinutes` required what [no program can do](../bugs/membership/partitioned-minority-signs-receipts.md). Its replacement uploads in that
minority, and requires the chunks to be readable from the majority at the healing, and on their true groups within 10 minutes.
