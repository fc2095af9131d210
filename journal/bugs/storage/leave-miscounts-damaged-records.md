# `leave` ignored some damaged records, and waited forever for others

**Found by:** a review of the code (a model).

**Symptom:** `leave` approved deleting the last copies in a segment that was missing at the start, or that an index rebuild read as zeros.
It never succeeded after one destroyed header, even with an intact index: a put that replaced the record did not log it, and the payload after
a zeroed header counted as another header. A flipped bit in `corrupt-addresses` made up an address that no node has.

**Cause:** Only a failed read recorded what the index forgot, and a scan took any bytes at a header's offset for an address.

**Fix:** One rule: below a segment's indexed size, each record is in the index, was removed, or is in the checksummed log `damaged-records`.
Every path that unlists a record logs it first. A scan that cannot account for a block leaves the indexed size as it was, so a restart
forgets nothing, and a bad sector below that size blocks nothing. Unknown records are identified by the hash of their payload; the
other holders verify the guess. Missing segments count because ext4 omits the entries of a directory block that it misreads, and `fsck` moves files.

A node cannot tell permanent damage from a cable that misreads the same bytes each time. So what remains unidentified, or has no other copy, still withholds the verdict, and
the operator decides with the new `leave --ignore-damaged`. Tolerating a few unknown records was rejected: one of them can be a last copy.

**Cost:** `damaged-records` replaces two unreleased files. One option, and the status key `intact_handoff_age_seconds`. The option is also needed after an index
rebuild of a copy whose holes were filled, and after the loss of segments with over 8,192 chunks. If a segment and the index vanish together,
nothing in the directory names those chunks, and deleting it loses nothing more.

**Tests:** `DamageReportTest.*`, of which nine failed before; `tests/faults/storage/test_leave_counts_damaged_last_copies.py` (`slow`), of which all three did.
