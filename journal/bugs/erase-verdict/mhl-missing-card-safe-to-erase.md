# A missing card of a nested history was safe to erase

**Found by:** an independent tester (a model), client.

**Symptom:** A day's directory got the verdict without one of its cards.

**Cause:** A card's files are listed only in its own history, and `<references>` was ignored.

**Fix:** Each referenced generation must be in the source. It is sought by its hash, so a renamed card passes.
Generations without a chain file are a damaged history, and `get --mhl` reports absent files too.

**Cost:** `get --mhl` now fails for a card that was saved without some of its listed files, unless `--include` omits
them.

**Tests:** `tests/faults/client/test_mhl_missing_card_denies_verdict.py`,
`test_referenced_card_may_be_renamed_but_not_lose_its_history`, `test_history_without_chain_file_denies_verdict`,
`test_get_names_listed_clip_that_the_upload_lacks`.
