# A handoff missed chunks that returned, and members that lost theirs

**Found by** an independent tester (a model), storage.

**Symptom.** The last copies in a restored segment of an unreachable node reached no member.

**Cause.** `Handoff` scanned each section once, and afterwards offered only to members with a new record.

**Fix.** It scans again once the store has gained chunks, after the running scan has ended, and the source announcement is renewed. A member that has
lost chunks signs a new record, at most every 4 minutes. Polling each member's loss count instead would cost every node with chunks of another section
hundreds of dials a pass, for as long as it keeps them.

**Cost.** One gossiped record per loss, and one listing of the store on each node in a handoff.

**Tests.** `LateHandoff.*`; `test_restored_segment_is_handed_off.py`.
