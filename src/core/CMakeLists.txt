find_package(Boost 1.81 REQUIRED)
larkspur_add_module(core
  PUBLIC fmt::fmt spdlog::spdlog
  PRIVATE Boost::headers OpenSSL::Crypto PkgConfig::sodium)
