# Leads that nobody has tried

Independent testers (models) and those who fixed the bugs noted these by reading, or saw them once without a control. None was reproduced or ruled out.

| Area | Lead |
|---|---|
| Verdicts | A refusal that only `ls` or `verify` has seen is not stored, so an offline `queue list` may still say safe |
| Verdicts | Beside a running daemon of 0.4.0, the new `queue list` said safe 68 s after another home's `rm`, in one run |
| Verdicts | A rename to or from "(unverified)" has no edit record, so a writer's job may miss a later `rm` |
| Verdicts | A manifest that returns during an import of findings may delay its damage until the next import |
| Ledger | A second restore moves the scan's start, so nodes that have been absent since the first may never supply their older payments |
| Ledger | A recomputed offset of a team's spending may absorb a later restore's payments |
| Ledger | `replica add` accepts a node that has finished `leave` |
| Bank import | Rows that 0.4.0 held back are probably not remembered after the upgrade |
| Bank import | A proposed profile read `YY-MM-DD` as day-first, and preferred a "Due date" column to an ISO booking date, once each |
| Pins | A lost index block of another file of equal size may stop a pin from advancing, and failed advances may leave lists that fill the cache |
| Membership | Cuts of under 30 s during an activation, a whole section that stops with SIGTERM, and signers' ranks during a split |
| Not run | Recorded histories on PostgreSQL; a conversion during a PostgreSQL backup |
