find_package(ZLIB REQUIRED)
larkspur_add_module(gateway PUBLIC larkspur_playback larkspur_http PRIVATE ZLIB::ZLIB)
larkspur_embed_assets(gateway assets player.js style.css)
