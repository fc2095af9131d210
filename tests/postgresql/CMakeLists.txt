# It needs a server, so tests/system/test_ledger_postgresql.py runs it.
larkspur_add_test_program(postgresql_test SOURCES postgresql_test.cpp LIBRARIES larkspur_sql)
