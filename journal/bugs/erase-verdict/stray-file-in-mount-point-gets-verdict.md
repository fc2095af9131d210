# A stray file in the mount point of an absent card was SAFE TO ERASE

**Found by:** a model, while it fixed the same mistake in the copies.

**Symptom:** With a marker file in the bare mount point, `put --verify` gave that path its verdict although the card had failed to
mount.

**Cause:** Only an empty directory counted as a mount point without its drive.

**Fix:** A recorded or configured mount point without its drive denies the verdict whatever it contains, as the source, above it
or in it.

**Tests:** `EraseVerdictTest.StrayFileInTheMountPointOfAnAbsentCardGetsNoVerdict`.
