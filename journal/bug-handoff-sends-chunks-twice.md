# A handoff sent many chunks twice

**Found by:** the test of another fix ([bug-leaving-holders-are-not-asked.md](bug-leaving-holders-are-not-asked.md), which also has two failed attempts).

**Symptom:** A leaving node with the only copies of 300 chunks and an uplink of 1 MiB/s sent 412 to 450 MiB. The groups were complete
after 416 to 454 s, against the documented 450 s (simulated, seeds 1 to 8).

**Cause:** The handoff and the departure each pushed a chunk to all members that lacked it, also while another member was receiving
it, or had just received it and was about to pass it on.

**Fix:** `OfferSender` sends one copy of a chunk first. Further copies wait for 8 times the duration of that transfer, at most 30 s,
while other chunks are sent. A member that has fetched the chunk by then reads no payload. The same seeds now send 305 to 324 MiB in 332 to 398 s.

**Cost:** Where the members cannot fetch from each other, each batch of a handoff takes up to that wait longer. A member that
accepts the first copy and stalls delays the other copies by up to a minute.

**Tests:** `Source.ItsHandoffKeepsTheBandwidthBoundOfRepair` asserts the 450 s again, for four seeds, and also limits the bytes.
