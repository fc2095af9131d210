larkspur_add_module(ledger_app
  PUBLIC larkspur_cli larkspur_rpc
  PRIVATE larkspur_accounting larkspur_bank larkspur_ledger larkspur_transport)
larkspur_add_program(larkspur-ledger ledger_app)
