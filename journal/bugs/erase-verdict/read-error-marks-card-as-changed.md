# A read error marked a copied card as changed

**Found by:** an independent tester (a model), cards, who removed the card during the verdict's reread.

**Symptom:** `put --copy-to --verify` said "has changed since it was copied", and so did every repetition without the card.

**Cause:** Without change times, the card is compared with its checksums, and any failed read counted as a difference.

**Fix:** An I/O error leaves the card unchecked for that run, and marks nothing. The other files are still compared.

**Follow-up, from an independent tester (a model):** An I/O error in the scan still marked the card. It now does so only if an entry that can be examined differs, so a new clip beside a bad directory is still seen.

**Second follow-up:** That held only for EIO. Now each system error counts so, except for a path that is denied or absent.

**Tests:** `test_other_scan_error_marks_no_card_as_changed.py`, `test_scan_error_marks_no_card_as_changed.py`, `test_read_error_marks_no_card_as_changed.py`.
