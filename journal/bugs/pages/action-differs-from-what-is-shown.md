# The pages acted on something other than they showed

**Found by:** an independent tester (a model), in a browser.

**Symptom:** Fetch omitted a card that was added meanwhile, and Remove took it unseen. A double click undid two edits. A rename
nested a folder. Search took brackets for a pattern. The member form demoted a writer, and a blank budget meant no limit.

**Cause:** Requests named a snapshot's link, but not what the user had seen, and the form had defaults in place of present values.

**Fix:** Reads follow the project's present link. An edit is refused if its entry has changed, and an undo names its edit. A blank
role stays, and a new writer needs a budget or `none`.

**Tests:** `tests/system/test_page_projects.py`.

**Follow-up:** A card could still arrive between the page's check and the commit, so a removal through a link repeats the check in its commit:
`JobRunTest.RemovalThroughAnEarlierLinkTakesNoLaterCard`.
