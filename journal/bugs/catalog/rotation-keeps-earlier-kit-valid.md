# `key rotate` declared a working kit disabled

**Found by:** an independent tester (a model), client.

**Symptom:** A kit that was copied after a failed rotation still listed and spent after "Earlier recovery kits
no longer work".

**Cause:** The command completes the earlier attempt, whose secret is in that kit, but printed the text of a
new rotation.

**Fix:** A resumed rotation says which copies still work and that another rotation disables them; JSON has
`is_resumed`.

**Rejected:** Rotating twice in one command. It would disable the kit that the failed command told the user to
keep, and a lost home would then lose the account.

**Tests:** `tests/faults/client/test_rotation_disables_earlier_kit.py`,
`test_rotation_after_resumed_one_disables_copies`.
