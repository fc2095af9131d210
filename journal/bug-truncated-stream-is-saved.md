# A truncated stream was saved without a caveat

**Found by:** a review of the project's records (a model).

**Symptom:** `put -` exited with 0 after its producer had failed halfway.

**Cause:** A pipe carries no exit status: `head -c 3M; exit 1` and `head -c 3M; exit 0` give the reader the same bytes
and the same end. No reader can tell them apart.

**Fix:** With `--size`, any other size fails before the root is stored. Without it, `put` says how many bytes arrived,
and that it cannot know whether that was all.

**Tests:** `tests/faults/client/test_truncated_stream_is_saved.py`, `test_stream_is_saved_only_with_the_expected_size`.
