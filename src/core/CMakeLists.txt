larkspur_add_module(core PUBLIC fmt::fmt spdlog::spdlog PRIVATE OpenSSL::Crypto PkgConfig::sodium)
