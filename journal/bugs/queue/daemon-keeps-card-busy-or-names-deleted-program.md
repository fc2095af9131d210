# The daemon kept a card busy, and its service named a deleted program

**Found by:** an independent tester (a model), review.

**Symptom:** `ui` in a directory of a card kept that from being ejected. After an upgrade, the button for the start at login wrote
`larkspur (deleted)` into the unit. `daemon stop` always printed that no daemon was running.

**Cause:** The daemon inherited its working directory, and read `/proc/self/exe`.

**Fix:** The daemon and the browser start in the user's directory. The unit has the path by which the program was started, with
its symbolic links, and is refused if that is gone.

**Tests:** `test_detached_daemon_keeps_no_card_busy.py`, `test_login_service_survives_upgrade_of_running_daemon.py`,
`test_stop_says_whether_a_daemon_was_running`.
