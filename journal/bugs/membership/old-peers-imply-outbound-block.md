# Undialable peers of 0.2.0 could make a node blame its own firewall

**Found by:** a review of a related fix (a model).

**Symptom:** A node that could dial some peers withdrew its active positions if more peers of 0.2.0 kept calling it and were undialable.

**Cause:** Only callers with a current self-check are evidence. Release 0.2.0 does not send that field, and its absence read as current.

**Fix:** The field has presence. Callers without it count only if the node can dial no peer at all.

**Cost:** Among peers of 0.2.0, a partial outbound filter goes unnoticed, as it did in that release.

**Tests:** `OneWayTest.UndialablePeersOfAnOldReleaseDoNotImplyAnOutboundBlock`.
