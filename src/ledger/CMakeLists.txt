larkspur_add_module(ledger
  PUBLIC larkspur_protocol
  PRIVATE larkspur_books larkspur_pricing larkspur_routing
  TEST larkspur_books larkspur_dishonest larkspur_routing larkspur_sim_cluster)
