# Passed, failed and not checked

## The problem

The verdict's checks returned `Result<>`, and a file's MHL record was a set of hashes. "Nothing to compare" and "equal" were
both an empty list of mismatches. Release 0.3.0 therefore said SAFE TO ERASE for a clip with 1,000 of its 300,000 bytes
if its history had SHA-256, and for all three kinds of damage under a list of MHL 1.1, which it did not read. The opposite
mistake was in the code too: a chain file with MD5 in place of C4 was reported as "absent or was changed".

## Options

| Option | Why not, or why |
|---|---|
| Add SHA-256 | Fixes one case. The next unknown hash passes again |
| Report an unknown hash as a difference | `put --into` would rename an intact card to "(unverified)", and a user would look for damage |
| Derive the third state from error codes | `unavailable` means both "the holders lack it" and "they did not answer" |
| **A type: `CheckResult`** | Chosen. `CheckOutcome` has no conversion to bool, and an error that ends a check converts to "not checked", so only an explicit finding is a failure |

The catalog keeps `not_safe_to_erase` for both denials: it is true of both, and 0.3.0 reads it.

## What programs write

From public samples: the test data of Pomfort's `mhl-tool`, the fixtures of `lucuma13/mhl-suite` (Silverstack, OffShoot, ShotPut Pro),
and issues 136 and 142 of `ascmitc/mhl`. **No real list of YoYotta or Resolve was found**, and none of the programs was run.

| Seen | Decision |
|---|---|
| `xxhash64` is little-endian and `xxhash64be` big-endian. OffShoot writes both, and users confuse them | Either order matches under any name. That costs one bit of 64 |
| `xxhash` is a decimal XXH32 | Decimal and hexadecimal both match |
| `<null/>` | Passes on its size, and is counted apart. Denying it would rank such a card below one without a list |
| ARRI's HDE Transcoder wrote SHA-256, and chain files without C4 | Both are checked. New generations keep to the schema |
| Lists in UTF-16, UTF-32 and Windows-1251 | pugixml reads the first two. A path that is not UTF-8 and is not found is "not checked" |

From memory, without a sample: Codex volumes show HDE frames with the size 0, so that size is ignored beside a hash.

## Paths

The standard makes paths relative to the list, but lists get moved to a report directory, and some have absolute paths. A fixed set of
layouts would miss the next one. So a list that matches nothing where it is gets the mapping with the most equal sizes, from 32 sampled names.

The risk is a false alarm: every Sony card has a `C0001.MP4`. The first design trusted a mapping once one hash matched, but a camera
also writes some equal files to every card. It now takes half of them. Below that, differences are "not checked".

## A wrong first version

A history with an unknown hash was accepted once any later hash had `action="verified"`. But 0.3.0 adds an "original" XXH64 of the
possibly damaged file, and "verifies" that on the next run. Only a generation that verified the unknown hash itself, and has a known
one beside it, now replaces it. For the same reason `get --mhl` writes no hash of a file that it could not check.

**Tests:** `src/mhl/tree_records_test.cpp`, `test_unchecked_clip_is_neither_safe_nor_damaged`, `mhl_list_fuzzer`.
