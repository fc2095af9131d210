# Clips that were listed as pinned did not play offline

**Found by:** independent testers (models), connectors and clients, and a review.

**Symptom:** A pin failed offline if its project had changed during `pin`, if a server had started before `pin --cache-dir`, if a later pin
by name had released the pin of a link or of files that an S3 tool had moved, after one mistyped `--cache-dir`, and if its drive stalled
until the fetch had failed.

**Cause:** Pins, versions and settings were each read once. The fallback took the first pin by name. A repeated pin replaced every pin of
its path. A failed fetch did not await the cache.

**Fix:** `pin` reads the catalog again and advances the project's pins. A server reads the pins and the settings each second, still reads
its earlier cache, and falls back to the newest pinned version. A pin by name replaces only pins by name whose files are nowhere else in the
project, and says so. Settings are stored once their cache has opened. A stalled read gets 30 s after a failed fetch.

**Cost:** With a hanging cache, an unavailable chunk fails 30 s later.

**Tests:** `tests/faults/connectors/test_pin_that_spans_project_change_plays_offline.py`,
`tests/faults/connectors/test_running_gateway_plays_pin_in_new_cache.py`,
`tests/faults/connectors/test_pin_of_project_keeps_link_pinned.py`, `tests/faults/connectors/test_names_are_current_or_fail.py`.

**Also fixed, from reading:** Two processes that advanced one pin to different versions could each remove the other's
list. The last step now holds `pins.lock`, and starts again if the record has changed.
(`PinnerTest`). A file that is saved again, or gets parity, has new index blocks, which an advance now pins too. `pin` listed a pin as
complete from its record alone, and now looks for its chunks' files.
