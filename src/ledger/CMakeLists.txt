larkspur_add_module(ledger
  PUBLIC larkspur_rpc
  PRIVATE larkspur_accounting larkspur_dht
  TEST larkspur_accounting larkspur_dishonest larkspur_dht larkspur_cluster)
