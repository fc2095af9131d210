# A truncated stream was saved without a caveat

**Found by:** a review of the project's records (a model).

**Symptom:** `put -` exited with 0 after its producer had failed halfway.

**Cause:** A pipe carries no exit status: `head -c 3M; exit 1` and `head -c 3M; exit 0` give the reader the same bytes
and the same end.

**Fix:** With `--size`, any other size fails before the root is stored. Without it, `put` refuses a pipe before any payment, unless it has
`--unchecked-stdin`. A first fix only warned, and an independent tester (a model) showed that scripts still got status 0.

**Cost:** A script that pipes into `put -` needs `--stdin-from-command`, `--size` or that flag.

**Failed attempt:** b2cae5a4 added `--from-command`, which made `put` the producer's parent. It worked, but was a new way to
upload that left the plain pipe as it was, so it was removed.

**Why a plain pipe cannot be checked:** The status goes to the producer's parent. Linux 6.15 lets another process read it
through a pidfd, but only one that has found the producer while it ran. A producer of less than a pipe's buffer may be
gone before `put` starts; one behind `ssh` or a container is never visible.

**Tests:** `tests/faults/client/test_truncated_stream_is_not_saved_silently.py`,
`test_unchecked_pipe_saves_no_failed_output.py`; `test_stream_is_saved_only_with_the_expected_size`.
