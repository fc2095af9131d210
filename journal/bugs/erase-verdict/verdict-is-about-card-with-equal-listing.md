# A job saved and verified another card with an equal listing

**Found by:** an independent tester (a model), queue.

**Symptom:** Two exFAT cards with equal names, sizes and times were exchanged while the first one's job waited. The job was safe
to erase, with the second card's take.

**Cause:** The identity, which has samples of the content, was compared only at the scan. Later steps compared the status of each
file.

**Fix:** Every source gets an identity at its scan. `check_source_identity` compares it after an update's comparison, before and
after the files are read, and as the last step of every verdict, also that of `verify --source`.
On a drive without change times, the upload also reads up to 64 of its ranges again, because another card may have stood in for a while.

A tester then replaced a take that the identity does not sample. So on such a drive the verdict also samples 4 KiB of each file, before the
comparison and as its last step (`test_first_source_verdict_covers_each_take.py`). The identity itself stays, because jobs of 0.4.0 have stored it.

**Cost:** Each check is one walk and at most 64 reads of 4 KiB.

**Tests:** `tests/faults/client/test_queued_verdict_is_about_card_that_was_added.py`, `test_upload_mixes_no_two_cards.py`,
`test_exchanged_cards_come_back_by_name.py`; `CardExchangeTest`.
