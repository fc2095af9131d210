# A pinned clip ended short offline after an S3 tool had written the same bytes

**Found by:** an independent tester (a model), clients.

**Symptom:** After `aws s3 sync` of a pinned card, `pin` listed it as complete, but offline a clip of over 8 MiB lacked its last bytes.

**Cause:** A file that is saved again keeps its full pieces, but its tail gets another chunk. An advance pinned only directories and index blocks. A multipart move, and a repeated `put` with other packs, have the same effect.

**Fix:** An advance also pins the new chunks of each file in the project that has the size and the full pieces of a pinned one, or, below 1 MiB, its size and path. If it cannot fetch or fit them, the pin stays at its version.
A pin that was advanced without them gets them with the project's next version, or when it is repeated.

**Second fix:** A tester (a model) showed that another pin of the project then moved the offline version past a pin that could not advance. The oldest version that has all pins' files is now shown,
and `pin` advances the others before it adds one (`test_second_pin_hides_no_pinned_version`).

**Rejected:** Pinning everything below the path again, which would fetch added and replaced files of any size in the background.

**Cost:** Each advance reads the pin's manifest from the cache, and the index blocks of other files with the size of a pinned one. A rewritten file's tail is pinned twice until the pin is repeated.

**Tests:** `test_pin_plays_clip_that_s3_has_rewritten`, `PinnerTest.AdvancePinsNewTailsOfEqualFilesOnly` and `PinDoesNotAdvanceWithoutNewTail`.
