# Saving a profile again made imports skip every deposit

**Found by:** an independent tester (a model), operators.

**Symptom:** At a bank that marks deposits `D`, a second `--save-profile` added `--outgoing Type=D`. Imports then credited nothing, with status 0.

**Cause:** The guess ran whenever the command had no `--outgoing`, and an outgoing row was only counted.

**Fix:** The guess covers only values that the profile has not seen, and is a question if it would make every row with an account outgoing. Guessing only for new profiles was rejected: a later `Debit` would be learned as a deposit.
A decimal separator that contradicts the saved one is a question too. `--all-settled` is still asked again when a status column shows a new value, on purpose.
In every format, an outgoing row with a payment code is named, which also reports the profiles that are already wrong. The cost is status 1 for a file with a refund.

**Tests:** `test_saved_profile_keeps_its_outgoing_values`, `CsvExportTest.SavingGuessesOutgoingValuesOnlyAmongNewOnes`.
