# The client's limits on short and mixed paths

## Problem

Most of the client's bounds were tuned on paths of 20 to 200 ms. These bugs appeared outside that range, or when a transfer took an unusual route.
Real figures are from one loaded machine, unless they say otherwise.

| Symptom | Cause | Change | Before | After |
|---|---|---|---|---|
| A paid chunk fails in a partition whose minority has the bootstrap nodes | Only a quote, or a group of under three, started the search for the other side. Three isolated nodes are a group that signs nothing | A member's `syncing` starts that search before any attempt | 3 of 5 simulated partitions fail after 91 s | all deliver |
| `put --verify` waits 15 s for one copy | A small chunk's direct copies can complete the majority first, which cancels the coordinator's request. The other holders then wait 12 to 17 s for hinted handoff | The client asks a signer to forward the chunk | | under 1 s, simulated |
| A `get` of 4 MiB on loopback receives too much | The first source got all 16 requests, and had answered them before five others took them over | Three requests per flow and no duplicates for the first 150 ms | 1.2 to 1.8 times its size | 1.005 |
| A `get` on loopback buffers most of a file | The read-ahead grew by 6 s of the rate, and the heap holds it about twice | 64 MiB below a round trip of 2 ms, and growth by 200 round trips | 159-313 MiB for 512 | **208-377: no gain on overloaded cores** |
| A change of address costs `put` 3.5 to 5.4 s | Flows were counted for at least 60 ms. Under `--bwlimit`, 45 flows each needed 5 s, and all their bytes were lost | That floor is 30 times the probed round trip, within 10 to 60 ms | 3.5-5.4 s | 0.9-3.6 s, four runs |
| One upload of `slow-nodes-fail` sent 2.3 times its size | Probably three of its four probed nodes were 1 s away, so the target delay exceeded the link's whole queue | The target follows the nearest probed node | | the next run passed that check |

- The wait of `put --verify` was not reproduced with real processes. Their logs show the cancelled coordinator, and the test forces it.
- The last cause is inferred: that upload paid for twice what its link carries, and its payments timed out. The controller's model shows the mechanism.
  A real network with 16 distant nodes of 28 did not, with or without the change.
- On a wide-area path, a change of address still discards about half a chunk per flow.
- **A wrong guess:** the growth with the rate alone explained the memory of `get`. Without it, 900 MiB still peaked at 474. The cache of 64 chunks and the arenas of the threads remain.

## The memory of a gigabit upload

[The first correction](../measurements/scale-0.4.0.md#a-gigabit-upload-needed-more-than-512-mib) subtracted the open connections from the chunks' memory. By reading, it had two gaps.
Few connections are open when the chunks first fill their share, and the heap keeps that memory. And a measured burst above 130 MB/s raised the share by 6 s of the excess.
Now all permitted connections count from the start, and the share grows only above 150 MB/s.

| 900 MiB at 60 MiB/s to three local nodes, with 384 MiB for chunks | Peak, MiB |
|---|---|
| A new home | 433 |
| 30,000 cached records | 452 |
| The same with one `malloc` arena, which was not kept | 441 |

On 30,000 nodes the chunks get 342 MiB, or 271 with `--nat-entries 200000`. With the 130 and 204 MiB that the large run needed beside them, the peaks would be 472 and 475.

## Direct copies for a chunk without credit

The last chunks of a weak section wait for credit beside a half idle link. This attempt sent them to their members instead, after 400 ms. It was not kept, and is one condition in `RouteSchedule::choose_step`.
Three alternating runs with equal seeds, four networks at once on 32 otherwise idle cores, all read back. The ledger reached no node in these runs, so it did not audit.

| The slowest upload | Without | With |
|---|---|---|
| `link-weak-section`, seeds 39, 43, 74 | 84.3, 86.3, 83.9% | 88.3, 86.2, 82.8% |
| `link-300`, 611 to 613 | 85.4, 89.0, 89.1% | 88.8, 88.2, 89.8% |
| `link-evening`, 631 to 633 | 85.0, 85.5, 84.4% | 84.1, 87.3, 81.8% |
| `link-short`, 621 to 623 | 9.0, 9.9, 7.6 s | **14.1, 15.1, 12.8 s** |

Its only gains are in the first round, whose run without it waited ten times as long for its virtual cores. A short upload is all tail, and its link seems idle at the start. Five client tests failed, most by
the further bytes. Neither simulated overload changed.
