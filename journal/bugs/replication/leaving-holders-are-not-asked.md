# Readers did not ask holders that were leaving

**Found by:** an independent tester (a model), history.

**Symptom:** Five minutes after the three signers ran `leave`, half of the reads ended with `unavailable`, although each signer
ran and had every chunk.

**Cause:** A reader found nodes only through peer tables, and a table has only nodes with positions in its own section. Any other
holder was invisible until its handoff had pushed the chunk, which takes days for a real store. Seven more bugs had this cause.

**Fix:** Being asked no longer depends on being ranked. A node announces itself as a source to five directory nodes of each
section in which it has chunks but may be in no table (`SourceAnnouncer`). It derives those sections from its store, so a restart
forgets nothing. A directory node dials it back before it lists it (`SourceDirectory`), and the last stage of a read or a probe
asks the listed sources. Sources enter no table, so they never sign or count toward a group. Three more cases of the kind: a
source that nobody can reach learns what readers have searched for, and pushes that first; a node that restarts without positions
builds a table, since as a bootstrap node it led nowhere; and a node answers `busy` only for a chunk that it has, since three busy
members stopped the search. Repair still gets such chunks by the handoff's push, which now sends them to each member in another
order: 300 chunks at 1 MiB/s take 408 to 452 s in five simulated seeds, where one seed took 486 before. The documented bound is
450 s, so it has no margin yet.

**Cost:** One new request, `AnnounceSource`, and a field in `ListSection`; a node of 0.2.0 neither announces nor lists sources. A
source makes a lookup per section every 30 s. A read that finds no copy on the seven holders makes one more lookup and seven more
calls. After all five directory nodes restart, a source is unlisted for up to 30 s.

**Tests:** `tests/faults/membership/test_leaving_holders_serve_reads.py`; `LeavingSource` and `Source` in
`src/replication/source_test.cpp`.

**Attempts:** Rejected on paper: keeping unranked nodes in the peer tables, which does not reach another section and lets every
user of a table meet nodes without a rank; and announcing to the whole section, which costs 400 dials for each source and section.
For the handoff, sending one copy of each chunk first took 404 to 438 s. With a pause of 20 s after it, and the receiver offering
the chunk onward, it took 398 to 424 s, but that would slow every departure in which a nearest member lacks a chunk. Neither was kept.
