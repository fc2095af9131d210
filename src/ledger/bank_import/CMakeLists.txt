find_library(LIBCSV csv REQUIRED)
find_package(Boost 1.81 REQUIRED)
pkg_check_modules(bank_libraries REQUIRED IMPORTED_TARGET GLOBAL pugixml)
larkspur_add_module(bank_import
  PUBLIC larkspur_protocol
  PRIVATE larkspur_accounting Boost::headers nlohmann_json::nlohmann_json PkgConfig::bank_libraries
          ${LIBCSV}
  TEST larkspur_accounting)
