# A member's update omits a file that a writer has saved without valid parity

**Found by:** a reviewer (a model), by reading.

**Symptom:** `put --update` added nothing, so the card had less redundancy than its owner had paid for.

**Cause:** The audit checked only the data chunks, and the merge took equal bytes for an equal file.

**Fix:** `ParityAudit` computes each stripe's parity from the pieces that the audit encrypts anyway, and confirms those chunks. A file whose stripe fails is saved again as `NAME (2)`. The ids of earlier audits no longer match, so each home checks again.

**Cost:** The first update in each home downloads the packs twice, and the other chunks of a stripe that the source has only in part. After a failure it reads the source twice.

**Remains:** A plain `put --into` of the same card compares only the bytes (`PlainPutAddsParityThatWriterHasOmitted`, expected to fail). Requiring equal stripes there would list an honest card twice if it was first saved in parts.

**Tests:** `TeamForgeryTest.UpdateAddsParityThatWriterHasOmitted`, `UpdateAddsParityThatWriterHasForged`.
