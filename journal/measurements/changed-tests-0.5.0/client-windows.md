# Tests of the client's windows and memory

The fixed bound of 512 MiB became the larger of that and 256 MiB plus 6 s of the link's rate.

| Test | Change |
|---|---|
| The checker's `resources.client_memory` | It applies the new bound, with the link or `--bwlimit` of the command's client. Up to 358 Mbit/s it is still 512 MiB, and its falsification is unchanged. |
| `ConcurrencyControllerTest.*` | Renamed to `LinkControllerTest.*`, with the same assertions. |
| `MemoryLimitTest.BurstAfterStallDoesNotRaiseLimit` | Now `LinkControllerTest.BurstAfterStallDoesNotRaiseMemoryLimit`, with the same bursts. The limit must stay at its value from before the stall. |
| `MemoryLimitTest.FasterLinkRaisesLimit` | Now `LinkControllerTest.MemoryFollowsTheLinkUpToTheMachinesShare`, which also checks the upper bound and a machine of 2 GB. |
| `TransferWindowTest.ChunksLeaveMemoryForLargeNetwork` | Now in `BaseMemoryTest`, with the same values. |
| `ReadTest.TheReadAheadIsSmallUntilALongRoundTripIsKnown` | The read-ahead on a long path is at least 224 MiB, and no longer exactly that, since it now grows with that test's link. |

This list was checked by an independent tester (a model). The replacements are as strict, except that the two memory tests now feed the controller directly, and no longer through `TransferWindow`.
