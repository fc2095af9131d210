# The hint of `ls` uploaded excluded footage

**Symptom:** After an interrupted `put CARD --into Film/Day09 --exclude private.mov`, `ls` suggested `put 'CARD'`. That saves the
private clip, which no command can erase, and lists the card outside its project.

**Cause:** The home stored only the path, name and size of an unfinished upload.

**Fix:** Version 4 of `state.sqlite` stores typed `UploadOptions` with the upload. A queue can start a job from them, which it could
not from a stored command line, and a command line also has relative paths, other sources and a proxy's password.

- The hint is quoted for a shell. The usual `\xNN` escape of a listing would have changed a pattern with a control character into one that
  matches nothing, so those get `$'...'`. JSON replaces bytes that are not UTF-8, so `resume_arguments` is then absent.
- An upload from an earlier version gets no command at all, since its exclusions are unknown.

**Rejected:** Applying the stored exclusions to a plain `put PATH`. Another card on the same mount point would lose files that its
command did not exclude.

**Tests:** `tests/system/test_client_resume.py`; the first two fail with 0.3.0.

**A second case,** found by an independent tester (a model): `put CARD`, Ctrl-C, then `put CARD --exclude private`. The attempts differ in size, so the
first stayed listed with `put 'CARD'`. A run now clears the options of each attempt at its path that lacks one of its patterns. Adding the pattern
to them was rejected for the reason above. Test: `test_later_exclusion_withdraws_the_earlier_command`.
