# A closed day's statement could grow at UTC+5:45

**Found by** an independent tester (a model), payments, by reading.

**Cause.** Payments share an entry for two minutes, and that zone's midnight is on an odd minute.

**Fix.** An entry also ends at each quarter of an hour. Earlier entries stay as they are.

**Test.** `SharedEntryTest.EntryEndsAtMidnightOfEveryTimeZone`.
