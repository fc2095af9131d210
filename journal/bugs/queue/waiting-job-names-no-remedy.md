# A waiting job named its cause, but not what to do

**Found by:** a review of the causes for which a job waits (a model).

**Symptom:** An absent card showed only "No such file or directory", and a full disk or an outage only the library's error.

**Cause:** Only a lack of funds, a changed card and an absent copy drive had advice.

**Fix:** One function adds it to the error of every waiting job, which the terminal and the pages both show.

**Tests:** `test_job_without_its_card_says_what_to_do`, `test_outage_of_all_nodes_is_named`.

**Follow-up, from a review of every error code (a model):** A job whose record of a copied card exceeded its size limit waited for ever, and now fails. A node's full disk got the advice for a local one, and an interrupted key rotation none of its own.
Test: `JobRunTest.WaitsOnlyForACauseThatCanEndAndNamesItsRemedy`, which does not cover the rotation.
