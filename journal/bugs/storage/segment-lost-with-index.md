# `leave` missed a segment that was lost with the index

**Symptom:** "Safe to switch off", although a segment with last copies was gone. Only the index and the segment's table named it, and an open segment, or one of 0.3.0, has no table.

**Fix:** `segment-list` names each segment with records, and its size. It is written twice per GiB, and has 256 KB at 16 TB. It also shows a truncation, and a loss that an older copy of the index cannot know.

An empty table from a segment's creation on would share its name, and so its fate. Numbering the segments would not show the loss of the newest one.

**Limit, [since removed](leave-approves-emptied-disk.md):** Any record can be lost with its subject. Without index, list and table, the directory equals that of a node which never had the segment. A list outside `chunks/`
would only move that case, and would make `--ignore-damaged` the rule after each replaced disk, whose chunks nobody can name.

**Tests:** `DamageReportTest.HasASegmentThatIsLostWithTheIndexAndWithoutATable` and the three after it.
