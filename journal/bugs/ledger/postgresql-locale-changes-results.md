# The locale of PostgreSQL changes results

Found by an independent tester (a model), operators' tools. With LATIN1, the triggers converted a reference a second time, so a restore credited its deposit twice. With a Danish collation, the range `prefix` to `prefix || 'g'` missed accounts.

The connection converts no text, and writes need UTF8 or SQL_ASCII; `backup` still reads another encoding. Payment codes and invitations are found by an indexed prefix, and payout references are folded in C++. Cost: two indexes.

Tests: `test_latin1_database_credits_deposit_once`, `test_payment_code_resolves_in_any_collation`.
