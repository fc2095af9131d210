pkg_check_modules(isal REQUIRED IMPORTED_TARGET GLOBAL libisal)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)
larkspur_add_module(archive PUBLIC larkspur_protocol PRIVATE OpenSSL::Crypto PkgConfig::isal PkgConfig::sodium PkgConfig::xxhash)
