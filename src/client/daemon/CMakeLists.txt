larkspur_add_module(daemon PUBLIC larkspur_gateway larkspur_queue)
larkspur_embed_assets(daemon assets
  account.js app.js common.js index.html offload.js picker.js projects.js queue.js report.js
  statement.js style.css teams.js)
