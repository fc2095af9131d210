# `slow-downlinks` had no valid run on 8 cores

**Found by:** a developer (a model), with that scenario.

**Symptom:** About 5% of the packets were over 20 ms late in the shaper, against a limit of 1%.

**Cause:** The upload before the faults moves 2.2 Gbit/s at an MTU of 1,500 bytes, or 275,000 packets a second. The receivers' TCP runs inside the
shaper's `write`, so the shaper took 3.2 cores, the nodes as many, and the eight were 97% busy.

**Fix:** Consecutive segments of a flow that leave a link in the same tick of 0.5 ms are written as one frame, as with generic receive offload. Loss, queues and
lateness still count single packets. The shaper then took 2.5 cores, 0.45% of the upload's packets were late, and the run was valid and passed with unchanged programs.
A second run was valid too, but [missed the limit](slow-downlinks-undecided.md) of 345 s: repair took 360 s for a bound of 280, against 315 for 240.

**Cost:** Receivers on fast links send fewer acknowledgments. Steal time can still make any run invalid.

**Tests:** `test_coalesced_segments_arrive_intact_and_count_as_packets`; scenario `slow-downlinks`.
