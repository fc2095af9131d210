pkg_check_modules(libpq REQUIRED IMPORTED_TARGET GLOBAL libpq)
larkspur_add_module(sql PUBLIC larkspur_core PRIVATE larkspur_sqlite PkgConfig::libpq)
