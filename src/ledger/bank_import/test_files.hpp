#pragma once

#include <fmt/format.h>

#include <regex>

#include "common/protocol/payment_code.hpp"
#include "ledger/bank_import/csv_export.hpp"
#include "ledger/bank_import/profile_proposal.hpp"

// For tests and fuzz seeds: writes banks' files.
namespace larkspur::bank_import {

inline const Currency kEuro{"EUR", 100};
inline const AccountId kTestAccount{{{1}}};

// Replaces each "@" by the payment code of kTestAccount, with `separator` in its middle.
inline std::string insert_code(const std::string& text, const std::string& separator = " ") {
  return std::regex_replace(text, std::regex("@"),
                            format_payment_code(kTestAccount).insert(8, separator));
}

// Returns "ROW REFERENCE UNITS" or the reason for each row, or the file's error.
inline std::vector<std::string> describe_rows(const Result<BankExport>& file) {
  if (!file) return {file.error().message};
  std::vector<std::string> lines;
  lines.reserve(file->rows.size());
  for (const auto& [number, description, deposit, booking_date, refused_returns] : file->rows) {
    if (deposit && !deposit->return_reason().empty()) {
      lines.push_back(deposit->return_reason());
      continue;
    }
    lines.push_back(deposit
                        ? fmt::format("{} {} {}", number, deposit->reference(), deposit->amount())
                        : deposit.error().message);
  }
  return lines;
}

// Does what `deposit --save-profile` does, with `profiles` as the file.
inline Result<> confirm_profile(std::vector<CsvProfile>& profiles, std::string_view sample,
                                const ProfileOptions& options = {}) {
  ASSIGN_OR_RETURN(const CsvExport file, find_csv_table(sample, profiles, options.amount_column));
  ASSIGN_OR_RETURN(const ProfileProposal proposal, propose_profile(file, options, kEuro));
  if (!proposal.open_questions.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{}", fmt::join(proposal.open_questions, " "));
  }
  ASSIGN_OR_RETURN(profiles, parse_profiles(format_profiles({proposal.profile})));
  return {};
}

inline Result<BankExport> read_csv(std::span<const CsvProfile> profiles, std::string_view text) {
  ASSIGN_OR_RETURN(const CsvExport file, find_csv_table(text, profiles));
  if (!file.profile) return make_error(ErrorCode::kNotFound, "no profile");
  return read_csv_export(file.table, *file.profile, kEuro);
}

struct CamtEntry {
  std::string id = "A1";
  std::string amount = "5.00";
  std::string direction = "CRDT";
  std::string status = "BOOK";
  std::string date = "2027-01-04";
  std::string elements{};
  std::string details = "<TxDtls><RmtInf><Ustrd>Film @</Ustrd></RmtInf></TxDtls>";
};

inline std::string format_camt_balance(std::string_view type, std::string_view amount) {
  return fmt::format(
      "<Bal><Tp><CdOrPrtry><Cd>{}</Cd></CdOrPrtry></Tp><Amt Ccy='EUR'>{}</Amt>"
      "<CdtDbtInd>{}</CdtDbtInd></Bal>",
      type, amount.substr(amount.starts_with('-')), amount.starts_with('-') ? "DBIT" : "CRDT");
}

inline std::string format_camt(const std::vector<CamtEntry>& entries,
                               std::string_view summary = "") {
  std::string text = fmt::format(
      "<?xml version='1.0' encoding='UTF-8'?>\n"
      "<Document xmlns='urn:iso:std:iso:20022:tech:xsd:camt.053.001.02'><BkToCstmrStmt><Stmt>\n"
      "<Acct><Id><IBAN>DE02120300000000202051</IBAN></Id></Acct>{}\n",
      summary);
  for (const CamtEntry& entry : entries) {
    text += fmt::format(
        "<Ntry><Amt Ccy='EUR'>{}</Amt><CdtDbtInd>{}</CdtDbtInd>{}<Sts>{}</Sts><BookgDt><Dt>{}</Dt>"
        "</BookgDt><AcctSvcrRef>{}</AcctSvcrRef><NtryDtls>{}</NtryDtls></Ntry>\n",
        entry.amount, entry.direction, entry.elements, entry.status, entry.date, entry.id,
        entry.details);
  }
  return text + "</Stmt></BkToCstmrStmt></Document>\n";
}

inline std::string format_mt940(std::string_view entries, std::string_view closing_balance,
                                std::string_view opening_balance = "0,") {
  return fmt::format(
      ":20:STARTUMS\r\n:25:12030000/0000202051\r\n:28C:1/1\r\n:60F:C270101EUR{}\r\n{}\r\n"
      ":62F:C270131EUR{}\r\n-\r\n",
      opening_balance, entries, closing_balance);
}

inline std::string format_ofx_transfer(std::string_view id, std::string_view amount = "5.00",
                                       std::string_view elements = "<MEMO>Film @",
                                       std::string_view date = "20270104") {
  return fmt::format(
      "<STMTTRN>\n<TRNTYPE>CREDIT\n<DTPOSTED>{}120000.000[-5:EST]\n<TRNAMT>{}\n<FITID>{}\n{}\n"
      "</STMTTRN>\n",
      date, amount, id, elements);
}

inline std::string format_ofx(std::string_view transfers, std::string_view elements = "") {
  return fmt::format(
      "OFXHEADER:100\nDATA:OFXSGML\nVERSION:102\nCHARSET:1252\n\n<OFX><BANKMSGSRSV1><STMTTRNRS>"
      "<STMTRS><CURDEF>EUR<BANKACCTFROM><BANKID>12030000<ACCTID>202051</BANKACCTFROM>\n"
      "<BANKTRANLIST>{}</BANKTRANLIST>{}</STMTRS></STMTTRNRS></BANKMSGSRSV1></OFX>\n",
      transfers, elements);
}

}  // namespace larkspur::bank_import
