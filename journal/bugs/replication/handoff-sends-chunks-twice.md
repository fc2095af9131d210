# A handoff sends many chunks twice

**Found by:** the test of another fix ([bug-leaving-holders-are-not-asked.md](leaving-holders-are-not-asked.md), which also has two failed attempts).

**Symptom:** A leaving node with the only copies of 300 chunks and an uplink of 1 MiB/s sent 412 to 450 MiB. The groups were complete
after 416 to 454 s, against the documented 450 s (simulated, seeds 1 to 8).

**Cause:** The handoff and the departure each pushed a chunk to all members that lacked it, also while another member was receiving
it, or had just received it and was about to pass it on.

**Attempt (`0608557`, undone):** `OfferSender` sends one copy of a chunk first. Further copies wait for 8 times the duration of that transfer, at most 30 s,
while other chunks are sent. A member that has fetched the chunk by then reads no payload. The same seeds then sent 305 to 324 MiB in 332 to 398 s.

An independent tester (a model) found that one member with a slow downlink then claimed first copies, for which the fast ones waited: the last
sole copy got its second after 70 s instead of 10. That is worse than a few seconds over the bound.

**Fix:** The same order, but further copies wait for 8 times the *median* target's push, counted from the start of the first copy, and at most 30 s. So a slow first target
delays nobody on a fast uplink. Each further copy is offered again before its push. Seeds 1 to 4 send 313 to 323 MiB in 364 to 382 s, instead of 414 to 453 MiB in 418 to 458 s.
Beside a slow member, the last of 200 sole copies gets its second after 16 s instead of 15.

**Cost:** One round trip before each further copy of a chunk, and up to 30 s for each batch if the members cannot fetch from each other.

**Tests:** `Source.ItsHandoffKeepsTheBandwidthBoundOfRepair`; `test_slow_member_delays_no_handoff.py` for the regression of the first attempt.
