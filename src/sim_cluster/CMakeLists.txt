larkspur_add_module(sim_cluster
  PUBLIC larkspur_client larkspur_ledger larkspur_node larkspur_sim
  PRIVATE larkspur_books)
