find_package(ZLIB REQUIRED)
larkspur_add_module(s3
  PUBLIC larkspur_cache larkspur_gateway larkspur_source_upload PkgConfig::pugixml
  PRIVATE OpenSSL::Crypto ZLIB::ZLIB
  TEST larkspur_cluster larkspur_account_api)
