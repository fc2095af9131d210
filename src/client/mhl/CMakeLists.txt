find_package(Boost 1.81 REQUIRED)
pkg_check_modules(mhl_libraries REQUIRED IMPORTED_TARGET GLOBAL libxxhash pugixml)
larkspur_add_module(mhl
  PUBLIC larkspur_archive
  PRIVATE Boost::headers OpenSSL::Crypto PkgConfig::mhl_libraries)
target_compile_definitions(larkspur_mhl PRIVATE LARKSPUR_VERSION="${PROJECT_VERSION}")
