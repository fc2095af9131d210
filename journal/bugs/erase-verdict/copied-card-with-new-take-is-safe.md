# The path of a copied card was SAFE TO ERASE with a new take of the same status

**Found by:** an independent tester (a model), review of the card identity.

**Symptom:** After the copy, a recorder without a clock wrote another take of the same length, on that card or the next, beside an
equal settings file.

**Cause:** One equal file identified the card, and then only the status of its files was compared.

**Fix:** On a drive without change times, the middle MiB of each file must have its recorded checksum too.

**Cost:** Up to 1 MiB of each file is read from the card at each such check.

**Failed attempt:** A first fix sampled the 256 largest files, and a tester replaced the shortest of 300 takes.

**Considered:** Where volumes have no ids, a next card that shares a file counts as the changed first one, whose verdict then
needs that card again. Telling them apart would give a verdict to a card with a replaced take.

**Tests:** `tests/faults/client/test_copied_verdict_covers_no_take_with_equal_listing.py`,
`test_copied_verdict_covers_each_take_of_large_card.py`.
