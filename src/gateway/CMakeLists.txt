larkspur_add_module(gateway PUBLIC larkspur_archive larkspur_http)
larkspur_embed_assets(gateway assets player.js style.css)
