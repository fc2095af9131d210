# A new project removed a renamed one from the catalog

**Found by:** an independent tester (a model), client.

**Symptom:** After `rename Film Teaser`, a new `Film` with the same card made `Teaser` vanish.

**Cause:** Equal trees have equal links, and a link has one entry.

**Fix:** An addition whose link leads to another listed upload gives its root directory a time, and so another
link. `repair` leaves an upload listed as it is if its new link is listed under another name.

**Tests:** `tests/faults/client/test_new_project_keeps_renamed_project.py`.
