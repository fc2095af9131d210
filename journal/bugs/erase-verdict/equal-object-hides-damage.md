# A job stayed SAFE TO ERASE after its rewritten clip was lost

**Found by** an independent tester (a model). Both bugs were regressions of one fix, and not released.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| rclone sent an equal large clip again, and its new chunks were lost. `get` of the name failed, but the job stayed safe | An equal object had ceased to count as a removal, and the review searched only the chunks of the job's own link | It also searches the present link, for the paths that the job has | `test_damage_of_equal_object_withdraws_job_verdict.py` |
| After `forget` and a new `put`, a listed pin gave 503 offline | The pin's revision led to the forgotten upload | The pin then follows its name | `test_pin_follows_project_that_is_saved_again.py` |

**Cost.** While the home knows of damage, a review reads the manifests of both links.
