# A clip that ntfs-3g shows as a link was safe to erase

**Found by:** an independent tester (a model), client.

**Symptom:** The upload had `a2.mov -> unsupported reparse tag 0x9000601a` in place of 3 MiB.

**Cause:** A dangling link was judged by its text, which stays inside the source.

**Fix:** The targets that ntfs-3g invents, for unknown tags and for junctions to other drives, deny the verdict. Every
other dangling link is listed. A link that a history lists is judged by its target's hash.

**Tests:** `tests/faults/client/test_ntfs_reparse_file_denies_verdict.py`,
`test_listed_symbolic_link_is_judged_by_its_target`.

Denying every dangling link was rejected: a true one has no bytes to lose, and ordinary trees have them.
