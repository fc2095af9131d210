# A read error marked a copied card as changed

**Found by:** an independent tester (a model), cards, who removed the card during the verdict's reread.

**Symptom:** `put --copy-to --verify` said "has changed since it was copied", and so did every repetition without the card.

**Cause:** Without change times, the card is compared with its checksums, and any failed read counted as a difference.

**Fix:** An I/O error leaves the card unchecked for that run, and marks nothing. The other files are still compared.

**Test:** `test_read_error_marks_no_card_as_changed.py`.
