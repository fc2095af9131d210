#include "node/app/node_program.hpp"

int main(int argument_count, char** arguments) {
  return larkspur::node_app::run_node_program(argument_count, arguments);
}
