# A handoff sends many chunks twice (open)

**Found by:** the test of another fix ([bug-leaving-holders-are-not-asked.md](bug-leaving-holders-are-not-asked.md), which also has two failed attempts).

**Symptom:** A leaving node with the only copies of 300 chunks and an uplink of 1 MiB/s sent 412 to 450 MiB. The groups were complete
after 416 to 454 s, against the documented 450 s (simulated, seeds 1 to 8).

**Cause:** The handoff and the departure each pushed a chunk to all members that lacked it, also while another member was receiving
it, or had just received it and was about to pass it on.

**Attempt (`0608557`, undone):** `OfferSender` sends one copy of a chunk first. Further copies wait for 8 times the duration of that transfer, at most 30 s,
while other chunks are sent. A member that has fetched the chunk by then reads no payload. The same seeds then sent 305 to 324 MiB in 332 to 398 s.

An independent tester (a model) found that one member with a slow downlink then claimed first copies, for which the fast ones waited: the last
sole copy got its second after 70 s instead of 10. That is worse than a few seconds over the bound.
Untried: bound that wait by a multiple of the fastest recent push.

**Tests:** `Source.ItsHandoffKeepsTheBandwidthBoundOfRepair` is an expected failure for four seeds, with a hard limit of 500 s.
