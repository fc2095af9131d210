# A long statement ends early after the clock has stepped back

Found by an independent tester (a model), operators' tools. Paging stops at an old entry unless `clock_step_count` is positive, and nothing raised it. A change under a slow clock now does.

Test: `test_long_statement_survives_clock_step`.
