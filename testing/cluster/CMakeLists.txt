larkspur_add_module(cluster
  PUBLIC larkspur_chunk_transfer larkspur_ledger larkspur_node larkspur_world
  PRIVATE larkspur_accounting)
