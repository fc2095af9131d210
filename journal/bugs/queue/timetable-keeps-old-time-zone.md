# A timetable kept the time zone of the daemon's start

**Found by:** a lead of an independent tester (a model), review.

**Symptom:** After a change of the zone, `--bwlimit` switched at the old zone's hours.

**Cause:** glibc's `localtime_r` reads the zone only once.

**Fix:** `tzset` precedes it.

**Tests:** `RateTimetable.FollowsAChangeOfTheTimeZone`.
