# Nodes that started together had peaks of traffic

**Found by:** the simulator's campaign.

**Symptom:** `synchronized-start` allows a peak of 3 times the mean. At 4ab7759, 10 of the seeds 600 to 759 exceed that, seed 729 with 3.9; at c42e4b5, 13 do.
The peaks that were read come about 3 minutes after the start. The campaign of 0.2.0 had no failure, so this was a regression.

**Cause:** Each relayed node surveys its siblings once in its first 4 minutes. A survey pinged 12 siblings at once, and each of them dialled the node
through its relays. That is inferred from the fix, which changes nothing else: the seeds 600 to 999 all pass with it.

**Fix:** A survey spreads its pings over 16 s, unless a sibling has said that it cannot dial the node.

**Cost:** Such a survey takes about 45 s instead of 16.

**Tests:** `Scenario.SurveysOfASynchronizedStartCauseNoTrafficPeak`.
