// Bank statements in camt.053.

#include "bank_export_check.hpp"
#include "ledger/bank_import/statement.hpp"
#include "ledger/bank_import/test_files.hpp"

namespace larkspur::fuzz {

using namespace bank_import;

std::vector<std::string> generate_seeds() {
  const std::string details =
      "<TxDtls><Amt Ccy='EUR'>2.5</Amt><RmtInf><Ustrd>@</Ustrd></RmtInf></TxDtls>";
  return {
      insert_code(format_camt({{.details = details + details}},
                              format_camt_balance("OPBD", "0") + format_camt_balance("CLBD", "5"))),
      insert_code(format_camt(
          {{}, {.id = "A2"}, {.id = "", .direction = "DBIT", .elements = "<RvslInd>1</RvslInd>"}},
          "<TxsSummry><TtlNtries><NbOfNtries>3</NbOfNtries></TtlNtries></TxsSummry>"))};
}

bool run_input(std::string_view input) {
  return check_bank_export(parse_statement_file(input, kEuro));
}

}  // namespace larkspur::fuzz
