# The import credited rows below an unknown title

**Found by** a review of the project's records (a model).

**Symptom.** Rows below "Katevaraukset" (pending transfers) and the header were credited.

**Cause.** All lines above the header were free text.

**Fix.** A text that stands alone directly above the header is an unknown heading, unless it names a statement, bank or account,
or is a label with a value. `--accept` takes a heading's text.

**Cost.** No rule tells an unknown word from a name. An export with only a name there, and no status column, needs `--accept
NAME`.

**Why the rest has no fix.** A number in a column of unknown meaning can be a status, a branch or a page. The same bytes are a
pending transfer at one bank and a settled one at another, and doubting every number would hold back ordinary exports.

**Tests.** `BankExportTest.UnknownTitle*`, `BankExportTest.OrdinaryOrAcceptedTitle*`; `BankExportTest.NumericCode*` is expected to
fail.
