find_package(SQLite3 REQUIRED)
larkspur_add_module(storage PUBLIC larkspur_protocol larkspur_sqlite TEST SQLite::SQLite3)
