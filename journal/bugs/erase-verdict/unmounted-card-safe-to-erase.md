# An unmounted card was named nowhere

**Found by:** a review of the project's records (a model).

**Symptom:** `put shoot --verify` gave the verdict while the hand-made mount point `cards/B` was empty.

**Cause:** Only the root's own empty directories were listed.

**Fix:** Empty directories at any depth are listed. Any evidence of a mount point denies the verdict: a mounted
neighbor, `fstab`, a systemd mount unit, a conventional parent such as `/media`, the immutable attribute, mode 0, or the
owner root in another user's directory.

**Why the rest has no fix:** A mount changes nothing in the directory that it covers, and the kernel keeps no record
after the unmount. So `mkdir B; mount; umount` and a copy of a card on which a camera made an empty `B` leave the same
state, and the second must be safe to erase. The verdict also stays true of what it names: erasing that tree erases
nothing of the absent card.

**Cost:** An empty directory that root has made in a user's tree needs `--exclude`.

**Tests:** `tests/faults/client/test_unmounted_card_is_named_by_verdict.py`, in which
`test_lone_empty_mount_point_denies_verdict` is expected to fail;
`test_ordinary_card_is_safe_to_erase_and_returns_identical`.
