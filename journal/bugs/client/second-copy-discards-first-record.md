# Another copy discarded the record or the copy of an unfinished card

**Found by:** an independent tester (a model), queue and drives.

**Symptom:** The next card, with equal clip names, went to a second drive at the same path, and the first could not resume. A
second command for the same card made the home forget its first copy.

**Cause:** A record replaced an earlier one that had the same names, and one of the same card lost its copy paths.

**Fix:** A record supersedes another only if it has the checksums of all its files. A record of the same content keeps the earlier
paths, under a lock.

**Tests:** `tests/faults/client/test_copy_to_second_drive_keeps_record_of_first_card.py`,
`tests/faults/client/test_second_copy_of_card_keeps_its_first_copy.py`; `CopiedCardTest.CardsOnExchangedDrivesBothResume`.
