# With silent nodes, each step of a command took twice its `--retry-for`

**Found by:** the test of all waits, whose bound a developer (a model) had set to 9 times that duration instead of the intended 6.

**Symptom:** With paused nodes and `--retry-for 10s`, `rm`, `undo` and a team's `get` took 62 s.

**Cause:** A chunk's retry budget began at its first error, which itself took 10 s. A command has up to three such steps.

**Fix:** Until a chunk has been transferred, the budget for unreachable nodes includes the first attempt. The slowest command now takes 51 s, in one run on a busy machine.

**Test:** `tests/faults/client/test_every_wait_ends.py`, with a bound of 6.
