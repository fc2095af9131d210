// Bank statements in MT940.

#include "bank_export_check.hpp"
#include "ledger/bank_import/statement.hpp"
#include "ledger/bank_import/test_files.hpp"

namespace larkspur::fuzz {

using namespace bank_import;

std::vector<std::string> generate_seeds() {
  return {insert_code(format_mt940(":61:2701040104CR5,00NTRFNONREF//A1\n:86:166?20@", "5,"), "?21"),
          insert_code(
              format_mt940(":61:270104C5,NTRF@\n:61:270104C5,NTRF@\n:61:270105RC5,NTRF@", "5,"))};
}

bool run_input(std::string_view input) {
  return check_bank_export(parse_statement_file(input, kEuro));
}

}  // namespace larkspur::fuzz
