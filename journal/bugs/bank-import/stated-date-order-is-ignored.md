# `--date-order year-first` was ignored for slashes and periods

**Found by** an independent tester (a model), operators' tools.

**Symptom.** 27/01/05 was read as 27 January 2005. A transfer from a statement was credited again, and a future one was credited.

**Cause.** The parser allowed only the customary orders of each separator, also if the profile stated another. The same held for `month-first` with periods, and for 27-Jan-05.

**Fix.** The profile's order applies to every separator. Other orders still follow custom, or each 30/01/27 would also be a day of 2030.

**Cost.** None.

**Tests.** `test_year_first_dates_are_read_as_stated.py`, `CsvExportTest.StatedDateOrderAppliesToEachSeparator`.
