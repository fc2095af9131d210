larkspur_add_module(client_app
  PUBLIC larkspur_archive larkspur_cli larkspur_client larkspur_devnet larkspur_gateway
         larkspur_sqlite larkspur_transport)
larkspur_add_program(larkspur client_app)
