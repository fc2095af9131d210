# The check of the reader confirmed a card with an unsaved take

**Found by:** an independent tester (a model), checking the fixes of the queue.

**Symptom:** A recorder without a clock replaced one of 100 takes by one of equal length, and the page answered Yes.

**Cause:** The card's identity samples 64 files.

**Fix:** Each file whose time is over 30 days from the job's is also compared in full with the job's link. A nearer time comes
from a running clock, so a later take differs in the listing.

**Cost:** the check of an old or undated card reads it, and needs the nodes. Comparing every card would take minutes for each one
of a shooting day.

**Tests:** `test_card_check_covers_each_take.py`.
