# Damage by address missed present directories and earlier links, and a lost manifest blocked `ls`

**Found by:** an independent tester (a model), checking the record of damage by address. All but the last were regressions of it.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A job was SAFE TO ERASE although its rewritten directory was lost | below its path, only the job's own link was searched | the directories of the present link count too | `test_job_verdict_follows_present_manifest.py` |
| After a lost manifest, each `ls` took 5 s and resolved no verdict | the retries of that fetch outlasted the search, which so stored nothing | the fetch fails once a probe finds no holder | `test_lost_manifest_blocks_no_listed_verdict.py` |
| Damage that 0.4.0 found in an earlier link went only to the present files | its verdict names no link | it applies to each link that an edit has replaced too | `test_release_0_4_damage_of_earlier_link_reaches_its_card.py` |
| After an outage of a manifest's holders, a lost card was SAFE TO ERASE, or a repaired one DAMAGED | a finding counted as imported although its files could not be listed | it is resolved again once that chunk is proved | `DamageTest.FindingsOutlastTheAbsenceOfTheirManifest` |
| A repaired project stayed DAMAGED in another home | the finder had nothing left to clear, and so published nothing | a full verification publishes while a finding of its project is uncleared | `test_intact_project_is_undamaged_in_other_home.py` |
| Damage that `verify --all` found in a removed card stayed in its home | only the verified location had a finding | removed files and those of the same stripe get one | `test_damage_of_removed_card_reaches_other_home.py` |

**Cost:** A verdict of 0.4.0 on a whole project marks all of its cards until a verification clears them. A lost directory marks each job whose files have moved into and out of a directory above it.
