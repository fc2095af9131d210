# Four seeded tests failed after unrelated changes

**Found by** CI. Each change of the nodes' or the ledger's messages shifts the random streams. Other seeds showed that these tests had passed by chance.

| Test | Other seeds | Cause | Replacement |
|---|---|---|---|
| `DelegationTest.TheCoordinatorSends*` | 5 of 25 fail; in 0.4.0, 6 | The coordinator may abandon an overdue forward, and repair supplies the copy | Finished and failed forwards add up to all copies, and at most 15 fail. The checks of the sent bytes and of the holders remain |
| `Repair.AJoinerReportsItsBacklog*` | about half of 25 | One estimate, taken just before four transfers ended, was 15% high | The mean of 40 estimates over 10 s, within 15 s instead of 25, and each within 45 s |
| `LeaveVerdict.IsWithdrawnWithinOneSweep*` | 7 of 161 | All 7 copies were intact again, so the verdict was true; presumably a scrubber had found one | The copies stay corrupt until the verdict is withdrawn |
| `synchronized-start` without relays | 36 of 150; in 0.4.0, 31 | The peaks came at random times. The mean is only about 3 handshakes in 2 s | The same factor of 3 with 90 nodes: 80 of 80 seeds pass |

**Failed attempts** with `synchronized-start`: to omit each window's top senders raises the ratio, and to omit the ledger's census leaves it at up to 3.6.

**Still wrong:** the census's answers can be sent in one window and arrive in the next. With 30 nodes, that made a window's count negative in 2 of 150 seeds.
