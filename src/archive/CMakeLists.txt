pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
larkspur_add_module(archive PUBLIC larkspur_protocol PRIVATE OpenSSL::Crypto PkgConfig::isal PkgConfig::sodium)
