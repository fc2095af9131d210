# An unmounted card was named nowhere

**Found by:** a review of the project's records (a model).

**Symptom:** `put shoot --verify` gave the verdict while the hand-made mount point `cards/B` was empty.

**Cause:** Only the root's own empty directories were listed.

**Fix:** Empty directories at any depth are listed, the shallowest first, also in `--json`. The verdict cannot be
denied: unmounting leaves no trace, so the tree is identical to one in which a camera made an empty `cards/B`. It also
stays true of what it names, since erasing that tree erases nothing of the absent card.

**Tests:** `tests/faults/client/test_unmounted_card_safe_to_erase.py`,
`test_ordinary_card_is_safe_to_erase_and_returns_identical`.
