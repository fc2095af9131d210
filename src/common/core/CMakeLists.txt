find_package(absl REQUIRED GLOBAL)
find_package(Boost 1.81 REQUIRED)
pkg_check_modules(utf8proc REQUIRED IMPORTED_TARGET GLOBAL libutf8proc)
larkspur_add_module(core
  PUBLIC larkspur_platform absl::any_invocable fmt::fmt nlohmann_json::nlohmann_json spdlog::spdlog
  PRIVATE Boost::headers OpenSSL::Crypto PkgConfig::sodium PkgConfig::utf8proc)
