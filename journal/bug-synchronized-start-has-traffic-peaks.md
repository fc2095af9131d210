# Nodes that start together have peaks of traffic (open)

**Found by:** the simulator's campaign.

**Symptom:** `synchronized-start` allows a peak of 3 times the mean. At 4ab7759, 10 of the seeds 600 to 759 exceed that, seed 729 with 3.9; at c42e4b5, 13 do.
The peaks that were read come about 3 minutes after the start. The campaign of 0.2.0 had no failure, so this is a regression.

**Suspected cause:** Each relayed node surveys its siblings once in its first 4 minutes (`AdmissionSurvey::survey_new_routes`), and two surveys can
coincide. That is not confirmed. The self-checks are evenly spread.

**Tests:** `test_simulation_has_no_violation[synchronized-start-729]`, expected to fail.
