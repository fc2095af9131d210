# Bank import: real files, variants and cost

## Public samples

The CSV, camt and OFX samples are from Debian's source packages `ofxstatement-plugins`, `python-ofxparse` and `libofx`, and the MT940 ones from the package `mt940js`. They have no payment codes.
So for CSV I ran the proposed command unchanged, imported the file, and read the date and amount of each row that it named as incoming. None of the files is in this repository.

| Files | Result |
|---|---|
| 23 CSV files with rows, release 0.3.0 without options | none is read: it finds no header with a known amount and reference column |
| the same, with the proposed profile | 20 are read. In 2, malformed rows are named: unescaped quotation marks, and missing cells. 1 is refused, since all its rows have more cells than its header |
| 17 OFX files with bank transfers, without 2 crash inputs of a fuzzer | 16 are read, and every transfer is counted. 1 is refused for its deliberately wrong amount |
| 3 camt.053 files | 2 are read. 1 is refused: its entries add up to 13,010, and its balance changes by 10,000 |
| 4 MT940 files | all are read |

Headers in Windows-1251 or 1257 show as the wrong letters; their columns can be named by number. The proposal does not recognize a status column in another language than English, as in 3 of the CSV files.
It says that it assumes all rows to be settled.

## Variants

I rewrote one file of each format as spreadsheets and editors would: 76 variants of the CSV file and 41 of the statements. None credited a wrong amount.
With the original's profile, 50 CSV variants gave the expected result, and with a profile of their own 61. The others changed a value or the layout. Of the statements, 31 were read, and 10
that were empty or had text in `CdtDbtInd` were refused.

## Cost

One run each, on a machine with a load average of several hundred, so only the proportions hold.

| Input | CPU time of the command |
|---|---|
| 199,000 outgoing rows: CSV; with `--save-profile` | 8 s; 17 s |
| the same in camt.053; MT940 | 4.6 s; 1.3 s |
| one cell of 60 MiB, before rows had a limit | over 34 s |

The ledger reads all earlier deposits of a row's account and amount once per batch. A real account has a few hundred at most. Ledger CPU time for rows that all have one account and amount:

| Rows | 0.3.0: first; repeated import | Now |
|---|---|---|
| 3,000 | 0.7 s; 0.2 s | 0.8 s; 0.5 s |
| 30,000 | 8.9 s; 1.6 s | 36 s; 35 s |

I accepted the second row. Avoiding it would repeat the matching rules in SQL.

## Fuzzing and mutation

Each of the four fuzz targets ran for 200 s under ASan and UBSan without a finding: about 1 million inputs for each statement format, and 33,000 for CSV.
I removed seven rules, one at a time. Three removals passed all tests: of ids that may repeat, of swapped day and month, and of an id reused for another amount. `CsvImportTest` now fails for each.
