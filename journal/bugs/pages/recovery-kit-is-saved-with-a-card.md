# The recovery kit was uploaded with a card

**Found by:** an independent tester (a model), in a browser.

**Symptom:** The kit was saved onto a camera card, which was then uploaded, copied and safe to erase.

**Cause:** Nothing looked for the account's secret in a source.

**Fix:** `queue add` and the pages apply the upload's search for a kit at once. A watch saves the other files, and names the kit
in a failed job.

**Tests:** `test_card_with_the_recovery_kit_is_refused`, `WatchTest.RecoveryKitHoldsUpNoOthers`.
