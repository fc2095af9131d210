larkspur_add_module(world PUBLIC larkspur_rpc larkspur_ledger_log PRIVATE Threads::Threads)
