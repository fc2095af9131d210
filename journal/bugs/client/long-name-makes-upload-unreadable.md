# A long name made a saved card unreadable

**Found by:** an independent tester (a model), client.

**Symptom:** `put` saved an exFAT card with a name of 274 bytes. `get` refused its directory, and the rest of the
project, as `invalid_manifest`.

**Cause:** Only the reader had the limit of 255 bytes. One bad entry failed its block, and a failed block ended the
walk.

**Fix:** `check_metadata` is the one set of rules for scan, writer and reader, and allows 1,024 bytes, so earlier
uploads open. `get` shortens a name that the drive cannot hold, and reports it. A malformed entry is one failure of
`get`, which continues. Such uploads, made by release 0.2.0 from exFAT and NTFS, were fetched whole to those and to
ext4.

**Cost:** The manifest keeps version 2, because a new version would change every address and make a repeated `put` pay
again. Release 0.2.0 still cannot read such names.

**Tests:** `tests/faults/client/test_long_name_makes_no_unreadable_upload.py`,
`HostileManifestTest.MalformedEntryHidesNoOtherEntry`, `HostileManifestTest.ShortensLongNamesToDistinctOnes`,
`test_ordinary_card_is_safe_to_erase_and_returns_identical`.
