# A home with the middle secret ignored a kit's last one

**Found by:** an independent tester (a model), clients.

**Symptom:** `init` with a valid kit failed with `permission_denied`, and the advice that followed hid an upload.

**Cause:** Secrets were merged only from a kit with the same first secret.

**Fix:** All secrets of the account are merged. See `bug-repeated-rotation-disables-kept-kit.md`.

**Tests:** `tests/faults/client/test_middle_secret_home_adopts_new_kit.py`.
