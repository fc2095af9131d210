# Rows that a file showed as pending were credited

**Found by:** an independent tester (a model), limits.

**Symptom:** A row dated next week, or with the text `PENDING: ...`, was credited. With `--reference-column Date Text`, every row lacked a date.

**Cause:** No rule compared a date with today or looked at free text, and the date column was sought only among unused columns.

**Fix:** A row that is booked after today is held back, in every format. A label, as in `Hold:` or `[Hold]`, holds its row back until a saved profile has seen it, and one that says "pending" is never learned. `bank-profiles.json` has version 2 for the labels.
Five tests had dates in the future. They keep them, and import with a clock in the year 2100.

**Tests:** `test_csv_import_reads_dates_and_pending_text`, `ImportTest.RowAfterTodayIsHeldBack`, `CsvExportTest.HoldsBackANewLabel`.

**A second tester (a model) broke the first fix.** With DD/MM/YYYY and no day above 12, it took the earliest reading, and gave the file no period. The reader now chooses one reading for the file, and a profile remembers which its files have excluded.
Payers' names before a colon counted as labels, so four labels now end the check. A profile of version 1 held back all its labels; it now holds only "pending" until it is saved again, and finds a date among its reference columns.
Tests: `test_ambiguous_dates_keep_import_checks`, `test_ordinary_text_holds_back_no_deposit`, `test_earlier_profile_works_after_upgrade`.

**A third tester (a model) broke the choice of a reading.** The shortest period takes 01/01 and 01/02 for two days of January. No rule can tell 04/01 in the past from 01/02 in the future on 10 January,
so the profile now states `--date-order`, which the proposal guesses and the treasurer confirms. Test: `test_ambiguous_future_row_is_not_credited`.

**A profile of 0.4.0 has no date order,** and the guess from the currency credited 02/01 (1 February) on 10 January. Without a stated order, a row is now held back while any reading is in the future.
The cost: such a profile also holds back settled rows of a file without a day above 12, until it is saved again. Rejected: ignoring a reading that is months ahead, which is again a guess.
The first test required that 01/05 be credited on 10 January, which no program can tell from 1 May. Its successor, `test_earlier_profile_guesses_no_date_order`, requires that the message's step credits it, and that no future row is credited.
