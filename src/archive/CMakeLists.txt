larkspur_add_module(archive PUBLIC larkspur_protocol PRIVATE OpenSSL::Crypto PkgConfig::sodium)
