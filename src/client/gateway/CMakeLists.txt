find_package(ZLIB REQUIRED)
pkg_check_modules(pugixml REQUIRED IMPORTED_TARGET GLOBAL pugixml)
larkspur_add_module(gateway
  PUBLIC larkspur_playback larkspur_http PRIVATE ZLIB::ZLIB PkgConfig::pugixml)
larkspur_embed_assets(gateway assets player.js style.css)
