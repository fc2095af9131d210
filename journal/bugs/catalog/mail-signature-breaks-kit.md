# A brace in a mail broke the recovery kit

**Found by:** an independent tester (a model), client.

**Symptom:** `init --recovery-key` found no intact network file.

**Cause:** It took the text from the first `{` to the last `}`.

**Fix:** It tries up to 16 braces at either end.

**Tests:** `test_upload_replaces_kit_that_lacks_the_secret` in `tests/system/test_killed_commands.py`.
