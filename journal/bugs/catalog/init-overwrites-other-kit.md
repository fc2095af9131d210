# `init` overwrote the kit of another secret

**Found by:** an independent tester (a model), client.

**Symptom:** A kit that was moved into an initialized home was gone after the next `init`.

**Cause:** The kit was read only if `secret.key` was absent.

**Fix:** `init` reads both files, refuses if their accounts differ, and takes the newer secret. One function
replaces either file, and first keeps each secret that the new content lacks.

**Tests:** `tests/faults/client/test_init_keeps_other_kit.py`.
