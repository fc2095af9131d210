find_package(SQLite3 REQUIRED)
larkspur_add_module(sqlite PUBLIC larkspur_core PRIVATE SQLite::SQLite3)
