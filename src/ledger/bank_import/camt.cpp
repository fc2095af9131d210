// ISO 20022 bank-to-customer statements, from version camt.053.001.02 on.

#include "ledger/bank_import/statement_formats.hpp"
#include "ledger/bank_import/xml.hpp"

namespace larkspur::bank_import {
namespace {

using pugi::xml_node;

constexpr size_t kMaxIdSize = 100;

// The count and sum of a statement's entries in one direction.
struct Total {
  int64_t count = 0;
  Decimal sum = 0;
};
using Totals = std::map<std::string, Total>;  // By the name of the element in TxsSummry.

// `indicator` is the text of a CdtDbtInd.
Result<Decimal> parse_signed_amount(xml_node amount, const std::string& indicator) {
  const auto money = parse_money(amount.text().get(), ".");
  if (!money || money->value < 0 || !money->currency.empty() ||
      std::string_view(amount.text().get()).contains(',')) {
    return make_error(ErrorCode::kCorruptData, "Amt {} is not an amount",
                      quote_excerpt(amount.text().get()));
  }
  if (indicator == "CRDT") return money->value;
  if (indicator == "DBIT") return -money->value;
  return make_error(ErrorCode::kCorruptData, "CdtDbtInd {} is neither CRDT nor DBIT",
                    quote_excerpt(indicator));
}

bool is_return(xml_node node) {
  const std::string indicator = get_text(node, "RvslInd");
  const std::string code = get_text(node, "BkTxCd/Domn/Fmly/SubFmlyCd");
  return indicator == "true" || indicator == "1" || !node.child("RtrInf").empty() ||
         code == "RRTN" || code == "UPDD" || get_text(node, "BkTxCd/Prtry/Cd").starts_with("NRTI");
}

// Reads an Ntry, without its texts and details.
Result<StatementEntry> read_booking(xml_node node) {
  StatementEntry entry;
  ASSIGN_OR_RETURN(entry.amount,
                   parse_signed_amount(node.child("Amt"), get_text(node, "CdtDbtInd")));
  entry.currency = node.child("Amt").attribute("Ccy").value();
  if (entry.currency.size() != 3) {
    return make_error(ErrorCode::kCorruptData, "Ccy {} is not a currency code",
                      quote_excerpt(entry.currency));
  }
  for (const char* path : {"BookgDt/Dt", "BookgDt/DtTm", "ValDt/Dt", "ValDt/DtTm"}) {
    if (const auto date = parse_date(get_text(node, path))) entry.dates.push_back(*date);
  }
  entry.id = get_text(node, "AcctSvcrRef").substr(0, kMaxIdSize);
  entry.is_reversal = is_return(node);
  // From version 7 on, the status is in a child element.
  const std::string status =
      get_text(node, "Sts") + get_text(node, "Sts/Cd") + get_text(node, "Sts/Prtry");
  entry.is_booked = status == "BOOK";
  if (!entry.is_booked) {
    entry.defect = fmt::format("its status is {}, not BOOK", quote_excerpt(status));
  }
  return entry;
}

void add_details(xml_node details, StatementEntry& entry) {
  // A payment code may continue in the next Ustrd.
  std::string remittance;
  details.child("RmtInf").find_node([&](xml_node node) {
    remittance += node.value();
    return false;
  });
  entry.add_text(remittance);
  entry.add_text(get_text(details, "Refs/EndToEndId"));
  entry.add_text(get_text(details, "AddtlTxInf"));
  entry.is_reversal |= is_return(details);
  entry.end_to_end_id = get_text(details, "Refs/EndToEndId").substr(0, kMaxIdSize);
  const xml_node instructed = details.first_element_by_path("AmtDtls/InstdAmt/Amt");
  const auto amount = parse_signed_amount(instructed, "CRDT");
  if (amount && instructed.attribute("Ccy").value() == entry.currency)
    entry.other_amounts.push_back(*amount);
}

// Returns the transfers of a batch booking, or nothing if their amounts do not add up to it.
std::optional<std::vector<StatementEntry>> split_batch(const StatementEntry& booking,
                                                       const pugi::xpath_node_set& details) {
  static const pugi::xpath_query kAmounts(
      "Amt | AmtDtls/TxAmt/Amt | AmtDtls/CntrValAmt/Amt | AmtDtls[not(TxAmt)]/InstdAmt/Amt");
  std::vector<StatementEntry> entries;
  Decimal sum = 0;
  for (const pugi::xpath_node& item : details) {
    const pugi::xpath_node_set amounts = item.node().select_nodes(kAmounts);
    const auto* const found = std::ranges::find_if(amounts, [&](const pugi::xpath_node& amount) {
      return amount.node().attribute("Ccy").value() == booking.currency;
    });
    if (found == amounts.end()) return std::nullopt;
    std::string indicator = get_text(item.node(), "CdtDbtInd");
    if (indicator.empty()) indicator = booking.amount < 0 ? "DBIT" : "CRDT";
    const auto amount = parse_signed_amount(found->node(), indicator);
    if (!amount) return std::nullopt;
    StatementEntry& entry = entries.emplace_back(booking);
    sum += entry.amount = *amount;
    add_details(item.node(), entry);
    entry.id = get_text(item.node(), "Refs/AcctSvcrRef");
    if ((!is_usable_id(entry.id) || entry.id == booking.id) && is_usable_id(booking.id)) {
      entry.id = fmt::format("{}/{}", booking.id, entries.size());
      entry.may_change_id = true;
    }
  }
  return sum == booking.amount ? std::optional(std::move(entries)) : std::nullopt;
}

std::vector<StatementEntry> list_transfers(xml_node node, StatementEntry booking) {
  static const pugi::xpath_query kDetails("NtryDtls/TxDtls");
  // A single TxDtls may also have more than the booking, which is then net of the bank's charges.
  static const pugi::xpath_query kIsBatch(
      "count(NtryDtls/TxDtls) > 1 or sum(NtryDtls/Btch/NbOfTxs) > 1 or "
      "(string(NtryDtls/TxDtls/Amt/@Ccy) = string(Amt/@Ccy) and "
      "number(NtryDtls/TxDtls/Amt) < number(Amt)) or "
      "(string(NtryDtls/TxDtls/AmtDtls/TxAmt/Amt/@Ccy) = string(Amt/@Ccy) and "
      "number(NtryDtls/TxDtls/AmtDtls/TxAmt/Amt) < number(Amt))");
  const pugi::xpath_node_set details = node.select_nodes(kDetails);
  if (kIsBatch.evaluate_boolean(node)) {
    if (auto entries = split_batch(booking, details)) return *std::move(entries);
    booking.defect =
        "it is a batch whose listed transfers do not add up to its amount; ask the bank for the "
        "details, as in camt.054";
  }
  for (const pugi::xpath_node& item : details) add_details(item.node(), booking);
  booking.add_text(get_text(node, "AddtlNtryInf"));
  if (!is_usable_id(booking.id)) booking.id = get_text(node, "NtryDtls/TxDtls/Refs/AcctSvcrRef");
  return {booking};
}

// A statement may have balances for each currency and day. Keeps the first and the last.
Result<> read_balances(xml_node node, Statement& statement) {
  std::map<std::string, std::pair<bool, Date>> opening_ranks;
  std::map<std::string, Date> closing_dates;
  for (const xml_node balance : node.children("Bal")) {
    const std::string type = get_text(balance, "Tp/CdOrPrtry/Cd");
    if (type != "OPBD" && type != "PRCD" && type != "CLBD") continue;
    ASSIGN_OR_RETURN(const Decimal amount,
                     parse_signed_amount(balance.child("Amt"), get_text(balance, "CdtDbtInd")));
    const std::string currency = balance.child("Amt").attribute("Ccy").value();
    const Date date =
        parse_date(get_text(balance, "Dt/Dt") + get_text(balance, "Dt/DtTm")).value_or(Date());
    Balances& balances = statement.balances[currency];
    if (type == "CLBD") {
      if (balances.closing && date < closing_dates[currency]) continue;
      balances.closing = amount;
      closing_dates[currency] = date;
    } else if (const std::pair rank(type != "OPBD", date);
               !balances.opening || rank < opening_ranks[currency]) {
      balances.opening = amount;
      opening_ranks[currency] = rank;
    }
  }
  return {};
}

Result<> check_totals(xml_node summary, Totals totals) {
  for (const char* name : {"TtlNtries", "TtlCdtNtries", "TtlDbtNtries"}) {
    const Total& total = totals[name];
    const xml_node stated = summary.child(name);
    const auto sum = parse_money(get_text(stated, "Sum"), ".");
    // Some banks state the net sum of both directions.
    const Decimal net_sum = name == std::string_view("TtlNtries")
                                ? totals["TtlCdtNtries"].sum - totals["TtlDbtNtries"].sum
                                : total.sum;
    const auto is_stated = [&](Decimal value) {
      return sum->value == value || sum->value == -value;
    };
    if (stated.child("NbOfNtries").text().as_llong(total.count) == total.count &&
        (!sum || is_stated(total.sum) || is_stated(net_sum))) {
      continue;
    }
    return make_error(ErrorCode::kCorruptData,
                      "its total {} differs from the {} listed entries of {}; download it again, "
                      "without a filter",
                      name, total.count, format_decimal(total.sum));
  }
  return {};
}

void add_to_totals(xml_node node, Decimal amount, Totals& totals) {
  const bool is_debit = get_text(node, "CdtDbtInd") == "DBIT";
  for (const char* name : {"TtlNtries", is_debit ? "TtlDbtNtries" : "TtlCdtNtries"}) {
    ++totals[name].count;
    totals[name].sum += is_debit ? -amount : amount;
  }
}

bool is_one_of_several_pages(xml_node pagination) {
  return pagination.child("PgNb").text().as_int(1) > 1 ||
         !pagination.child("LastPgInd").text().as_bool(true);
}

// The totals of a message that `is_paginated` may cover its other pages too.
Result<Statement> read_statement(xml_node node, bool is_paginated) {
  Statement statement{fmt::format("camt {}", node.name()),
                      get_text(node, "Acct/Id/IBAN") + get_text(node, "Acct/Id/Othr/Id")};
  RETURN_IF_ERROR(read_balances(node, statement));
  Totals totals;
  Totals booked_totals;
  for (const xml_node entry : node.children("Ntry")) {
    ASSIGN_OR_RETURN(const StatementEntry booking, read_booking(entry));
    add_to_totals(entry, booking.amount, totals);
    if (booking.is_booked) add_to_totals(entry, booking.amount, booked_totals);
    std::ranges::move(list_transfers(entry, booking), std::back_inserter(statement.entries));
  }
  if (!is_paginated && !is_one_of_several_pages(node.child("StmtPgntn")) &&
      !check_totals(node.child("TxsSummry"), booked_totals)) {
    RETURN_IF_ERROR(check_totals(node.child("TxsSummry"), totals));
  }
  return statement;
}

}  // namespace

Result<std::vector<Statement>> parse_camt(std::string_view text) {
  ASSIGN_OR_RETURN(const pugi::xml_document document, parse_xml(text));
  for (const char* query : {"//Ntry", "//TxDtls", "//Stmt | //Rpt | //Ntfctn"}) {
    RETURN_IF_ERROR(check_transfer_count(document.select_nodes(query).size()));
  }
  std::vector<Statement> statements;
  for (const pugi::xpath_node& message : document.select_nodes("//Document/*")) {
    const bool is_paginated =
        is_one_of_several_pages(message.node().first_element_by_path("GrpHdr/MsgPgntn"));
    for (const xml_node node : message.node().children()) {
      const std::string_view name = node.name();
      if (name != "Stmt" && name != "Rpt" && name != "Ntfctn") continue;
      auto statement = read_statement(node, is_paginated);
      if (!statement) {
        return make_error(ErrorCode::kCorruptData, "statement {}: {}", statements.size() + 1,
                          statement.error().message);
      }
      statements.push_back(*std::move(statement));
    }
  }
  return statements;
}

}  // namespace larkspur::bank_import
