// Open Financial Exchange. Version 1 is SGML whose leaf elements need no end tag, and version 2 is
// XML. Banks mix the two, so both are rewritten as XML.

#include <regex>
#include <set>
#include <span>

#include "common/core/bytes.hpp"
#include "common/core/unicode.hpp"
#include "ledger/bank_import/statement_formats.hpp"
#include "ledger/bank_import/xml.hpp"

namespace larkspur::bank_import {
namespace {

using pugi::xml_node;

constexpr std::string_view kCdataStart = "<![CDATA[";
constexpr size_t kMaxTagSize = 64;
// The values of TRNTYPE that the standard allows for incoming money.
constexpr auto kIncomingTypes =
    std::to_array<std::string_view>({"credit", "int", "div", "dep", "atm", "pos", "xfer", "check",
                                     "payment", "directdep", "repeatpmt", "other"});
// Those of them that it does not also allow for outgoing money.
constexpr auto kCreditTypes =
    std::to_array<std::string_view>({"credit", "div", "dep", "directdep"});
constexpr auto kDebitTypes = std::to_array<std::string_view>({"debit", "directdebit"});

// Returns the "NAME", "/NAME" or "NAME/" of the tag with which `text` starts, or an empty string.
std::string_view get_leading_tag(std::string_view text) {
  if (!text.starts_with('<')) return {};
  text = text.substr(1, kMaxTagSize);
  const size_t size = text.find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789._/ ");
  const bool is_tag = size != std::string_view::npos && text[size] == '>' &&
                      (text[0] == '/' || text[0] >= 'A') &&
                      (!text.substr(0, size).contains(' ') || text[size - 1] == '/');
  return is_tag ? text.substr(0, size) : "";
}

// Removes the text before the next tag from `text`, and returns it as XML.
std::string take_content(std::string_view& text) {
  std::string content;
  while (!text.empty() && get_leading_tag(text).empty()) {
    if (text.starts_with("<!--")) {
      text.remove_prefix(std::min(text.find("-->"), text.size() - 3) + 3);
      continue;
    }
    size_t size = 1;
    if (text.starts_with(kCdataStart)) size = std::min(text.find("]]>"), text.size());
    content += size == 1 && text[0] == '<' ? "&lt;" : text.substr(0, size);
    text.remove_prefix(size);
  }
  return content;
}

std::string close_leaf_elements(std::string_view text) {
  std::set<std::string_view> closed_names = {"STMTRS"};
  for (size_t index = text.find("</"); index != text.npos; index = text.find("</", index + 1)) {
    const std::string_view tag = get_leading_tag(text.substr(index));
    if (!tag.empty()) closed_names.insert(tag.substr(1));
  }
  std::string xml;
  while (!text.empty()) {
    std::string_view tag = get_leading_tag(text);
    text.remove_prefix(tag.size() + 2);
    // One bank closes the statement of a credit card with the end tag of the other kind.
    if (tag == "CCSTMTRS") tag = "STMTRS";
    if (tag == "/CCSTMTRS") tag = "/STMTRS";
    const std::string content = take_content(text);
    xml += fmt::format("<{}>{}", tag, content);
    const bool is_leaf = !trim_text(content).empty() || !closed_names.contains(tag);
    const std::string end_tag = fmt::format("</{}>", tag);
    if (is_leaf && !tag.contains('/') && !text.starts_with(end_tag)) xml += end_tag;
  }
  return xml;
}

bool has_type(xml_node node, std::span<const std::string_view> types) {
  return std::ranges::count(types, fold_case(get_text(node, "TRNTYPE"))) > 0;
}

// Some banks write no signs, and others invert them. Holds back the positive transfers whose type
// has no direction, if a type contradicts its sign and no debit confirms the signs.
void hold_undirected_transfers(const pugi::xpath_node_set& transactions,
                               std::vector<StatementEntry>& entries) {
  bool is_contradicted = false;
  for (size_t index = 0; index < entries.size(); ++index) {
    const xml_node node = transactions[index].node();
    const Decimal amount = entries[index].amount;
    if (amount < 0 && !has_type(node, kIncomingTypes)) return;
    is_contradicted |=
        amount < 0 ? has_type(node, kCreditTypes) : amount > 0 && !has_type(node, kIncomingTypes);
  }
  for (size_t index = 0; is_contradicted && index < entries.size(); ++index) {
    StatementEntry& entry = entries[index];
    if (entry.amount <= 0 || !entry.defect.empty() ||
        has_type(transactions[index].node(), kCreditTypes))
      continue;
    entry.defect =
        "its TRNTYPE has no direction, and other rows contradict their signs; if it is incoming, "
        "enter it by hand";
  }
}

// Reads TRNAMT. An unreadable amount is a defect of its row, since no balance depends on it.
void read_amount(xml_node node, StatementEntry& entry) {
  const std::string text = get_text(node, "TRNAMT");
  // Some banks print a float, with more decimal places than a Decimal has.
  static const std::regex kFloat(R"([-+]?\d{1,9}\.\d{13,20})");
  const auto money =
      parse_money(std::regex_match(text, kFloat) ? fmt::format("{:.6f}", std::stod(text)) : text);
  if (money && money->currency.empty()) {
    entry.amount = money->value;
    return;
  }
  // A row of a daily balance has neither digits nor an account.
  if (!has_digits(text) && entry.accounts.empty()) return;
  entry.has_unknown_amount = true;
  if (text.starts_with('-')) entry.amount = -1;
  entry.defect = fmt::format("its TRNAMT {} is malformed or ambiguous", quote_excerpt(text));
}

// `corrected_ids` are the FITIDs that other transactions of the statement replace or delete.
std::string find_defect(xml_node node, const StatementEntry& entry,
                        const std::set<std::string>& corrected_ids) {
  const std::string type = get_text(node, "TRNTYPE");
  if (!entry.is_booked) return "it is pending";
  if (entry.currency.empty()) return "its statement names no currency in CURDEF";
  if (!node.child("TRNAMT").next_sibling("TRNAMT").empty()) return "it has several amounts";
  if (const std::string id = get_text(node, "CORRECTFITID"); !id.empty()) {
    return fmt::format(
        "it corrects transfer {}; if that was credited, `reverse` its deposit, and enter what "
        "remains by hand",
        quote_excerpt(id));
  }
  if (corrected_ids.contains(entry.id)) return "another transfer of this file corrects it";
  if (entry.amount > 0 && !has_type(node, kIncomingTypes)) {
    return fmt::format("its amount is positive, but its TRNTYPE is {}", quote_excerpt(type));
  }
  return "";
}

StatementEntry read_transaction(xml_node node, const std::string& default_currency) {
  StatementEntry entry;
  entry.id = get_text(node, "FITID");
  // Some banks number the transfers of each download anew.
  entry.may_change_id = true;
  // With ORIGCURRENCY instead, the amount is converted already.
  entry.currency = get_text(node, "CURRENCY/CURSYM");
  if (entry.currency.empty()) entry.currency = default_currency;
  for (const char* name : {"DTPOSTED", "DTUSER", "DTAVAIL", "DTTRAN"}) {
    if (const auto date = parse_date(get_text(node, name).substr(0, 8))) {
      entry.dates.push_back(*date);
    }
  }
  entry.is_booked = node.name() == std::string_view("STMTTRN");
  entry.is_reversal = entry.is_return_of_credit = !get_text(node, "CORRECTFITID").empty();
  // NAME has at most 32 characters, and some banks continue it in MEMO.
  entry.add_text(get_text(node, "NAME") + " " + get_text(node, "MEMO"));
  for (const char* name : {"EXTDNAME", "REFNUM", "CHECKNUM"}) entry.add_text(get_text(node, name));
  read_amount(node, entry);
  return entry;
}

Statement read_statement(xml_node node) {
  Statement statement{"OFX", ""};
  for (const char* path :
       {"BANKACCTFROM/BANKID", "BANKACCTFROM/ACCTID", "CCACCTFROM/ACCTID", "INVACCTFROM/ACCTID"}) {
    statement.bank_account += get_text(node, path);
  }
  pugi::xpath_node_set transactions = node.select_nodes(
      "BANKTRANLIST/STMTTRN | BANKTRANLISTP/STMTTRNP | INVTRANLIST/INVBANKTRAN/STMTTRN");
  transactions.sort();
  std::set<std::string> corrected_ids;
  for (const auto& item : transactions) corrected_ids.insert(get_text(item.node(), "CORRECTFITID"));
  corrected_ids.erase("");
  const std::string currency = get_text(node, "CURDEF").substr(0, kMaxTagSize);
  for (const pugi::xpath_node& item : transactions) {
    StatementEntry entry = read_transaction(item.node(), currency);
    if (entry.defect.empty()) entry.defect = find_defect(item.node(), entry, corrected_ids);
    if (entry.amount > 0 && corrected_ids.contains(entry.id)) entry.return_reason = entry.defect;
    statement.entries.push_back(std::move(entry));
  }
  hold_undirected_transfers(transactions, statement.entries);
  // A debit without a sign may still take a credit back.
  for (size_t index = 0; index < transactions.size(); ++index) {
    StatementEntry& entry = statement.entries[index];
    if (entry.amount > 0 && has_type(transactions[index].node(), kDebitTypes)) entry.amount *= -1;
  }
  return statement;
}

}  // namespace

Result<std::vector<Statement>> parse_ofx(std::string_view text) {
  RETURN_IF_ERROR(check_tag_count(text));
  if (!text.contains("</OFX>")) {
    return make_error(ErrorCode::kCorruptData, "it is cut off before </OFX>");
  }
  // Empty lines replace the header, so that an error has the file's line number.
  const std::string_view header = text.substr(0, text.find("<OFX>"));
  ASSIGN_OR_RETURN(const pugi::xml_document document,
                   parse_xml(std::string(std::ranges::count(header, '\n'), '\n') +
                             close_leaf_elements(text.substr(header.size()))));
  size_t unread_count = document.select_nodes("//STMTTRN | //STMTTRNP").size();
  const pugi::xpath_node_set nodes = document.select_nodes("/OFX/*/*/*[CURDEF or BANKTRANLIST]");
  RETURN_IF_ERROR(check_transfer_count(std::max(unread_count, nodes.size())));
  std::vector<Statement> statements;
  for (const pugi::xpath_node& item : nodes) {
    statements.push_back(read_statement(item.node()));
    unread_count -= statements.back().entries.size();
  }
  if (unread_count == 0) return statements;
  return make_error(ErrorCode::kCorruptData, "{} of its transfers stand outside a statement's list",
                    unread_count);
}

}  // namespace larkspur::bank_import
