# Which libraries read bank statements

## Problem

`deposit --statement` must read camt.053, MT940 and OFX. A misread amount is wrong money, so a reader must refuse what it does not
understand, and must expose status, reversals and the transfers of a batch.

## Candidates in Debian 12

| Library | Formats | What I found |
|---|---|---|
| libofx 0.10.9 | OFX | run through `ofxdump`; see below. GPL 2, and amounts are `double` |
| AqBanking 6.5.3 | all three | read, not run. Its only camt.053 description is for version 4. It tests `Sts` as text, which version 7 moved to `Sts/Cd`, has no `RvslInd`, and has no loop over `TxDtls`. GPL, with gwenhywfar, xmlsec and run-time plugins, which a portable build cannot link statically |
| pugixml | XML | already a dependency, for hash lists |
| libcsv | CSV | already in use |

I expected to use libofx. It read every transfer of 8 sample files from its own and ofxparse's source packages, but reported an error for 4 of them.
Then I changed one thing in a valid file:

| Change | libofx | Its status |
|---|---|---|
| amount `1,234.50` or `1.234,50` | 1.23 | success |
| amount `1 234,50` | 1.00 | success |
| amount `5e3` | 5000.00 | success |
| memo `A&B ...` | drops `&B` | error |
| file cut off after two of three transfers | two transfers | error |

Group separators break the OFX standard, but the caller gets only the `double` and cannot notice. Nor can it treat the error status as fatal, since half of the usable samples have it,
so it could not refuse a file that is cut off.

## Decision

camt is read with pugixml. OFX is rewritten to XML by closing its leaf elements, in about 50 lines, and then also read with pugixml. MT940 has no C or C++ library in Debian
besides AqBanking; the import needs five of its fields, and the balance check verifies the result. No package is added, so the Debian packages and the arm64 build are unchanged.

## Facts from public samples that shaped the readers

- MT940: banks put their own lines or SWIFT blocks around a message, repeat `:86:`, omit the decimal comma, pad amounts with zeros, and add `:NS:` fields.
  German banks break a line even inside a subfield marker (`?2`, newline, `2`). So only the tags that matter start a field, and markers are removed after joining the lines.
- Many public MT940 samples are anonymized so that their balances no longer add up. The import refuses those. The check stays, because it is also what stops a payer whose text starts a line with `:61:`.
- OFX: version 1 files have end tags on some leaves, empty leaves and an empty `FITID`; version 2 files use CDATA.
