larkspur_add_module(cluster
  PUBLIC larkspur_client larkspur_ledger larkspur_node larkspur_world
  PRIVATE larkspur_accounting)
