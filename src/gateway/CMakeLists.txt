larkspur_add_module(gateway PUBLIC larkspur_playback larkspur_http)
larkspur_embed_assets(gateway assets player.js style.css)
