# A card whose copy had failed got the verdict of the card before it

**Found by:** an independent tester (a model), clients.

**Symptom:** The copy's drive filled or failed during the second card. Repeated without that card, the command resumed the first, and exited with 0.

**Cause:** Each error but those of the card removed the entry that marks an uncopied card.

**Fix:** Only a refusal before the first byte, or of the copy's name, removes it.

**Failed attempt:** Keeping it after every error listed an upload for a command that was refused at once.

**Tests:** `test_interrupted_copy_gets_no_earlier_verdict.py`.
