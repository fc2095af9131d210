# The command that was killed during a copy ended with the previous card's verdict

**Found by:** an independent tester (a model), review of the pending cards.

**Symptom:** One command had copied a card, and was killed while it copied the next. Repeated without a card, it resumed the
first, with status 0.

**Cause:** A card became pending only after its copy.

**Fix:** A path is also pending while it is being copied. A resume then adds a failed source for that card, until a later command
copies or saves that path, or `forget` removes it.

**Tests:** `tests/faults/client/test_repeated_put_approves_no_half_copied_card.py`.
