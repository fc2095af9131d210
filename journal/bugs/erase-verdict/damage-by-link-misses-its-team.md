# A team's job stayed SAFE TO ERASE after `verify LINK` had found its card lost

**Found by:** an independent tester (a model), cards.

**Cause:** A link needs no `--team`, but the result was stored only for the account of the command.

**Fix:** `verify` and `repair` record it for the account of the home that lists the link, a team's or its own.

**Cost:** For a link that its account does not list, the command reads the catalogs of the home's other accounts.

**Tests:** `test_team_job_follows_damage_found_by_link.py`, `VerdictTargetTest`.
