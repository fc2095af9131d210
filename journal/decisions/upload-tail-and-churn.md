# The tail of an upload, failing groups and slow connections

## Problem

With [credit](upload-credit.md), the link was full in the middle of every upload below 1 Gbit/s. Debug logs of real processes and of the
simulator showed where the rest went.

| Trace | Cause | Change |
|---|---|---|
| 77% behind a deep queue, with 1.19 times the bytes | The transport samples a call's progress once a second. A block takes less, so every paced transfer seemed stalled after 3 s. The simulated transport reports at once, which hid it | An arrived block counts as progress |
| 32 MiB had left the client when 24 of 33 transfers were unfinished | A flow requested all 16 blocks, and a new flow stole half of them, sent or not | Four blocks per flow; no duplicates on a full link |
| On a satellite link the median transfer took 9 s and the slowest 40 | Further flows went to whoever asked first, and only on an idle link | They go to the transfers that would outlast the link's remaining work |
| Nearly every chunk of a satellite link's tail got direct copies | They started after 400 ms, less than the receipts' round trip | The delay includes a round trip |
| 13 to 25 of 40 Mbit/s for 30 s on that link | A burst passed the target of 30 ms, and the limit then grew by 1.3 per 4 s | The target follows the round trip, and the growth the missing rate |
| Forwarding took 1.3 s for an upload's first chunks, and 3 to 5 s later | A reused Reno connection keeps its small window. Calculated at 0.55% loss: 44 round trips per chunk, against 12 to 15 on a new one | A connection per copy on slow paths |
| Uploads waited up to 35 s for a few chunks while nodes failed | Quotes were up to 30 s old at the payment, and three live members sufficed | Variants avoid silent members; quotes are renewed |
| A coordinator waited although a standby had become a member | It asks each holder once | The client polls a late chunk's group |
| 57% of 1 Gbit/s, with 384 MiB held | 0.6 s of quotes, 1.8 of transfer and 2.9 of forwarding per chunk, where the memory allows 3.3. The scheduler also avoided dials that the overdraft allows | Cut-through while memory idles the link; the overdraft counts; 512 connections |

## Each change by itself

Simulated unless stated. Shares are of the link, for the slowest upload of each seed.

| Change | Scenario, seeds | Without | With | Kept |
|---|---|---|---|---|
| New connections between nodes | `put-weak-section`, 13, 14 | 92.2, 87.5 | 92.7, 91.2 | yes |
| The same from the client | the same | 92.7, 91.2 | 91.5, 91.8, and 20 to 30 ms more queue | no |
| A target of a quarter of the round trip | `put-satellite`, 1, 2 | 74.4, 67.9 | 75.6, 75.2 | yes |
| Four blocks per flow | `put-satellite`, 1 to 4 | 70.0, 69.4, 75.7, 74.5 | 78.8, 78.1, 77.5, 77.0 | yes |
| The same | `put-short`, medians | 6.3, 6.5, 6.3, 6.2 s | 6.0, 6.5, 6.0, 6.0 s | yes |
| Eight flows per transfer on an idle link | `put-satellite`, `put-short` | | one run 10 points better, the others equal | no |
| Doubling the limit every 0.8 s, not 1.5, at the start | `put-satellite`, 1, 2 | 69, 71 | 70, 73 | neither: both overshoot, to 120 flows where 70 fill the link |
| Preferring fast outsiders in the tail | `put-short`, 1, 2, medians | 6.1, 6.7 s | 6.0, 6.7 s | no |
| A slow coordinator's further flows only for its leading copies | `put-short`, 1 to 4, medians | 6.0, 6.5, 6.0, 6.0 s | 6.0, 6.4, 6.1, 5.9 s | no |
| Avoiding silent members, with the rows of progress and connections | `put-evening`, 1, 3, 11, 13 | 67, 77, 64, 63 | 80, 72, 91, 76 | yes |
| Then renewed quotes, polling and the flows for late transfers | the same | 80, 72, 91, 76 | 81, 77, 90, 83 | yes |
| The overdraft, 512 connections and new connections | `put-gigabit`, Mbit/s in the middle | 520 to 690 | 740 to 880 | yes |
| Then cut-through | the same | 740 to 880 | 890 to 960 | yes |

The last two runs saved only 4,000 chunks, at 75 and 77% in all. The scenario had given its client no overdraft, unlike the real default.

## Wrong guesses

- **Estimating a transfer's rest from its start** counted the dial as a block's time, and gave 160 further flows to an upload's first chunks.
- **Four blocks per flow cost a link of 16 KiB/s 5%.** The cause is not isolated. A link that one flow fills has no use for the bound, and does without it.
- **Twice the flows, and further ones for late transfers, are free.** Where no queue is visible, all flows end together, and the tail sent up to 3.5% more. Both now need a visible queue; the gigabit runs predate that.
- **BBR or QUIC would lift the satellite link.** Neither did; its loss is round trips.

## The cost of choosing groups

A member can now move a chunk to another group by staying silent, once a delivery has failed. An attacker with a tenth of the nodes is in 41% of the groups,
so it can raise its chance of a majority at most 1.7 times. Withheld quotes had that effect before wherever prices differ.

## Bounds of the missed goals

| Goal | Bound |
|---|---|
| 85% on a satellite link | Headers and parity leave 94%, so 10 s remain for the start and the end. A cold client's first payload leaves after 11 round trips, 6.9 s: three dials with a request each, the payment and the admission. Slow start loses 3 s, and the last receipts and the catalog record take 3. That is at most 82%, with no tail at all. Kept routes and resumed TLS sessions would be the next step |
| 32 MiB in 5 s | 1.0 s to the first payload, 2.9 of link, 0.4 of cut-through and 0.4 for the catalog are 4.7 s, if all 33 flows end together. The slowest ends 1.5 to 2 s later. The slowest uploads have a coordinator whose slow uplink no earlier transfer had shown |
| 82% while a third of the nodes fail | That leaves about 10 s after an undisturbed upload's end, and nodes fail until 15 s before it. A group that loses its majority after a payment waits for an eviction, which takes 35 s for a silent node. The client also keeps a sleeping node's rank for 60 s after its eviction, so that lying neighbors cannot hide it. The change makes that rare, not impossible |
| 85% with a weak section | No physical bound. The last chunks of that section waited 6 to 7 s for credit while the link was half idle, and earlier ones 13 s for slow coordinators. [Direct copies](client-limits-on-short-and-mixed-paths.md#direct-copies-for-a-chunk-without-credit) for a chunk without credit gained nothing certain |
| `overload` without relayed nodes | Its 2,656 MiB need 278 s of 100 uplinks, and the scenario allows 305, so the uplinks must be 91% busy with useful copies. Nothing here addressed it |
| `overload-churn` | Simulated, the worst window has 70 to 73% of the peak, against 80. No bound is known |
