# Tests that project and operation ids have changed

| Earlier test | Why it changed | Replacement |
|---|---|---|
| `test_release_0_3_denies_verdict_of_removed_card` | Programs of 0.3.0 need no longer work, and removal markers are gone | `test_released_client_denies_verdict_of_removed_card`, with a client of f9b22bd3 |
| `test_earlier_release_verifies_on_full_nodes_after_removal`, and the expected failure `test_late_marker_fails_no_earlier_release` | The same, for 0.3.0 and 0.4.0 | `test_released_client_verifies_on_full_nodes_after_removal`, in which a client of f9b22bd3 writes its late marker on full nodes |
| `EditTest.RemovalMarkerAloneForgetsNoProject` | No marker is written | `CatalogIndex.StoredRemovalMarkerForgetsNoProject` |
| `test_tunnel_gets_no_names`, an expected failure | A gateway serves no names by default | The same test without the mark. It now proves with a link that the tunnel works |
| Each test that reads by name through a gateway | The same | It passes `--local-names`, which is the earlier default |
| `EditTest.UndoOfMoveMergesWithLaterDirectory`, `UndoRevertsEditsInReverseOrderAndKeepsAdditions` | They expected two cards of one name to be merged | They expect `NAME (2)` for the whole card |
| `EditTest.MoveConcernsOnlyOneOfTwoEquivalentNames` | `check_still_listed` is deleted | The same steps, with `find_listed_files` |
| `test_format_versions_since_0_4` compared whole reports | `ls` and `queue list` have new keys | The same comparison, without `project_id` and without new keys that are null |
| Its newer format had version 9 | `state.sqlite` has that version now | Version 10 |
| `TeamModelTest` | It also repeats half of the failed `put` and `rm` commands, and waits 1 s before each command | The same seeds and checks, and also: one new version at most for each command, and equal project ids in all homes |

This list was checked by an independent tester (a model). It lacked the two changes of `test_format_versions_since_0_4`, and both were weaker. The test ignored every additional key, so an archived upload could have
gained a verdict, or a job an error, unnoticed. Its newer version was 99, so it missed a program that accepts the very next one. Both are now as the table says.
`test_released_client_denies_verdict_of_removed_card` had kept one of four cases, and has all again: either release removes the card, from its first link or a later one. The other replacements are as strict.
