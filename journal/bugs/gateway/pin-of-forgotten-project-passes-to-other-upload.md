# The pin of a forgotten project passed to another upload

**Found by:** an independent tester (a model), clients.

**Symptom:** After `put --name Original` of a grown project's first source, and `forget` of the project, `pin` and `unpin` of `Original` released the project's pin. A gateway advanced it to `Original`, and the pinned clip did not play offline.

**Cause:** If the pin's revision led to no listed upload, the lookup fell back to whichever upload had its link now. `unpin` also took the only listed upload of the pin's first link for its project.

**Fix:** Such a pin belongs to no upload, and stays at its version, unless the link is listed again under the pin's name. A pin of 0.4.0 has no revision, so it takes that of its link's first entry, if that has the pin's name.
That also keeps it with a renamed project. A pin that was already advanced to the other upload must be repeated.

**Regression, found by a tester (a model):** A forgotten project whose pinned link was listed again, under another name, no longer played offline. An upload without a pin of its own now shows the version of such a pin,
which is one of its versions too (`test_pin_follows_relisted_project`). The pin does not advance with it until it is repeated.

**Tests:** `tests/faults/connectors/test_pin_of_forgotten_project_keeps_its_clips.py`.
