find_package(SQLite3 REQUIRED)
larkspur_add_module(storage PUBLIC larkspur_protocol PRIVATE SQLite::SQLite3 TEST SQLite::SQLite3)
