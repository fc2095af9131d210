# A team's job stayed SAFE TO ERASE after `verify LINK` had found its card lost

**Found by:** an independent tester (a model), cards.

**Cause:** A link needs no `--team`, but the result was stored only for the account of the command.

**Fix:** `verify` and `repair` record it for the account of the home that lists the link, a team's or its own.

**Cost:** For a link that its account does not list, the command reads the catalogs of the home's other accounts.

**Tests:** `test_team_job_follows_damage_found_by_link.py`, `VerdictTargetTest`.

**Follow-up, from an independent tester (a model), damage:** `verify --source` and a shared link, which no catalog lists, still missed the team. Each account of the home now gets such damage, and searches its uploads for it.
A repair under that link clears it only for the command's account. Test: `test_team_job_follows_damage_found_without_team.py`.

**Open:** `test_repair_by_shared_link_clears_team`, and from an independent tester (a model) `test_repair_of_shared_link_clears_damage`: `distribute_unlisted_damage` has no counterpart for intact chunks.
