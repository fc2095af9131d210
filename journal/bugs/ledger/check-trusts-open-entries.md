# `check` trusts all recent entries during an upload

Found by a review of the project's records (a model). If one entry of the last four minutes grew during the run, none was compared with its payments. The cursor now has a count and a sum for each, and only one that has grown is left to the next run.

Test: `PagedCheckTest.FindsWrongOpenEntryWhileAnotherGrows`. `PagedCheckTest.FindsWrongEntryThatGrows` is expected to fail.
