larkspur_add_module(dht PUBLIC larkspur_rpc absl::btree)
