# A link that `put` listed again took the place of its project

**Found by:** an independent tester (a model), clients.

**Symptom:** After `put --name` of a grown project's first source, a running mount lost all later cards, the pages removed from the new upload, and a pin no longer played offline.
The same `rm` in both uploads gave one link, so that one of them left `ls`.

**Cause:** An earlier link stood for its project, but it can become an upload of its own. A commit's root was unique only by its predecessor's link.

**Fix:** `find_continuation` follows a link from the revision at which it was seen. The mount, the pages, a running `put --into` and a commit use that. `NAME@ID`, and a pin of 0.4.0, have no revision, and choose by their name.
A commit's root also depends on how often its predecessor was replaced before.

**Rejected:** A new root for a source that is listed again. A source would then have several links, and stored catalogs have such entries already.

**Second fix:** A tester (a model) showed that a `rename`, or a `pin` or `unpin` of the other upload, still took the project's pin. A pin now records the revision (`test_pin_outlasts_commands_on_relisted_link`).

**Third fix:** The same tester showed that an `rm` or `forget` in the other upload withdrew the verdict of the project's job. A job has no revision, so its review accepts any upload that has had its link and has its files
(`test_job_keeps_project_after_first_version_is_listed`).

**Tests:** `test_mount_keeps_project_after_first_version_is_listed`, `test_removal_keeps_name_of_other_upload`, `test_removal_takes_clip_of_shown_project`,
`test_removal_follows_project_whose_first_link_is_listed_again`, `test_pin_keeps_project_after_first_version_is_listed`, `EditTest.ProjectIsFollowedAfterItsFirstLinkIsListedAgain`.
