# `check` trusts all recent entries during an upload

Found by a review of the project's records (a model). If one entry of the last four minutes grew during the run, none was compared with its payments. The cursor now has a count and a sum for each, and only one that has grown is left to the next run.

Test: `PagedCheckTest.FindsWrongOpenEntryWhileAnotherGrows`.

A second fix checks that entry too. Each page reads from the log's undo records which payments the open entries have gained, and adds those in ranges that are done. A second pass over the payments would have doubled the time.
Test: `PagedCheckTest.FindsWrongEntryThatGrows`.
