// Bank statements in OFX.

#include "bank_export_check.hpp"
#include "ledger/bank_import/statement.hpp"
#include "ledger/bank_import/test_files.hpp"

namespace larkspur::fuzz {

using namespace bank_import;

std::vector<std::string> generate_seeds() {
  return {
      insert_code(format_ofx(format_ofx_transfer("A1") +
                             format_ofx_transfer("A2", "-1,5", "<CORRECTFITID>A0"))),
      insert_code(format_ofx(format_ofx_transfer("", "5", "<NAME/><MEMO><![CDATA[@]]></MEMO>")))};
}

bool run_input(std::string_view input) {
  return check_bank_export(parse_statement_file(input, kEuro));
}

}  // namespace larkspur::fuzz
