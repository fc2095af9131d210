# A member's update omits a file that a writer has saved without valid parity

**Found by:** a reviewer (a model), by reading.

**Symptom:** `put --update` added nothing, so the card had less redundancy than its owner had paid for.

**Cause:** The audit checked only the data chunks, and the merge took equal bytes for an equal file.

**Fix:** `ParityAudit` computes each stripe's parity from the pieces that the audit encrypts anyway, and confirms those chunks. A file whose stripe fails is saved again as `NAME (2)`. The ids of earlier audits no longer match, so each home checks again.

**Cost:** The first update in each home downloads the packs twice, and the other chunks of a stripe that the source has only in part. After a failure it reads the source twice.

**Regression, found by a tester (a model):** An honest stripe with a lost chunk counted as forged, so the update that restored it listed each clip twice. Its files are now sent again, and merge with the stored ones
(`test_update_of_damaged_team_card_adds_no_duplicates`).

**Second fix:** A plain `put --into` compared only the bytes, and so did the merge of an update, after which a stripe that named unsaved chunks stayed. Both now audit the parity of a stored copy whose stripes differ from those just saved.
By then the upload has restored every chunk that it can, so a stripe that still lacks some protects nothing. Requiring equal stripes would list an honest card twice if it was first saved in parts; such a card is now read once more.
The first attempt changed nothing, because slices compare equal without their stripes.

**Regression, found by a tester (a model):** That audit downloaded the whole card, under the catalog's lease, and again after each conflict. It now rebuilds the full chunks from the source, keeps its results for
all attempts, and for a plain `put` runs before the lease (`tests/faults/client/test_repeated_team_put_downloads_no_card.py`).

**Tests:** `TeamForgeryTest.UpdateAddsParityThatWriterHasOmitted`, `UpdateAddsParityThatWriterHasForged`, `UpdateAddsParityBesideStripeOfUnsavedChunks`, `PlainPutAddsParityThatWriterHasOmitted`, `PlainPutAcceptsCardThatWasSavedInParts`,
`test_partial_update_of_damaged_team_card_is_safe`.
