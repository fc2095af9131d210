#include "ledger/bank_import/import.hpp"

#include <gmock/gmock.h>

#include <random>

#include "common/core/hash.hpp"
#include "ledger/accounting/deposits.hpp"
#include "ledger/accounting/row_matching.hpp"
#include "ledger/accounting/schema.hpp"
#include "ledger/bank_import/statement.hpp"
#include "ledger/bank_import/test_files.hpp"
#include "ledger/sql/database.hpp"
#include "ledger/sql/test_database.hpp"

namespace larkspur::bank_import {
namespace {

enum class Format { kCamt, kMt940, kOfx, kCsv };
constexpr std::array kFormats = {Format::kCamt, Format::kMt940, Format::kOfx, Format::kCsv};
constexpr Date kFirstDate = std::chrono::year(2027) / 1 / 1;

// A transfer of EUR 5 to kTestAccount.
struct BankTransfer {
  int day = 0;  // From kFirstDate.
  std::string id{};
};

// `earlier_count` transfers precede the file.
BankExport make_export(Format format, const std::vector<BankTransfer>& transfers,
                       size_t earlier_count = 0) {
  std::vector<CamtEntry> camt_entries;
  std::string mt940_entries;
  std::string ofx_entries;
  std::string csv = "Date,ID,Text,Amount\n";
  std::vector<CsvProfile> profiles;
  confirm_profile(profiles, csv + "2027-01-01,,Fee,-1.00\n").value();
  for (const auto& [day, id] : transfers) {
    std::string date = format_date(kFirstDate + std::chrono::days(day));
    camt_entries.push_back({.id = id, .date = date});
    csv += fmt::format("{},{},@,5.00\n", date, id);
    std::erase(date, '-');
    mt940_entries += fmt::format(":61:{}C5,NTRFNONREF//{}\n:86:@\n", date.substr(2), id);
    ofx_entries += format_ofx_transfer(id, "5", "<MEMO>@", date);
  }
  if (format == Format::kCsv) return read_csv(profiles, insert_code(csv)).value();
  const std::string opening = std::to_string(5 * earlier_count);
  const std::string closing = std::to_string(5 * (earlier_count + transfers.size()));
  const std::array files = {format_camt(camt_entries, format_camt_balance("OPBD", opening) +
                                                          format_camt_balance("CLBD", closing)),
                            format_mt940(mt940_entries, closing, opening), format_ofx(ofx_entries)};
  return parse_statement_file(insert_code(files.at(static_cast<size_t>(format))), kEuro).value();
}

class TestLedger {
 public:
  TestLedger() {
    run_transaction([](sql::Connection& connection) {
      accounting::initialize_database(connection, {}).value();
      return accounting::create_account(connection, kTestAccount.to_text());
    }).value();
  }

  template <typename Function>
  std::invoke_result_t<Function, sql::Connection&> run_transaction(Function function) {
    std::invoke_result_t<Function, sql::Connection&> result;
    RETURN_IF_ERROR(database_->run_transaction(sql::Access::kWrite, [&](auto& connection) {
      result = function(connection);
      return Result<>();
    }));
    return result;
  }

  // Returns one letter per row: held back, new, recorded, or taken back by a reversal.
  std::string import_file(const BankExport& file, const ImportOptions& options = {}) {
    const auto call_ledger = [&](const wire::ImportDepositsRequest& request) {
      return run_transaction([&](sql::Connection& connection) {
        return accounting::import_deposits(connection, request, kUnixTimeS);
      });
    };
    const auto outcomes = import_rows(file.rows, options, call_ledger).value();
    std::string letters;
    for (const wire::DepositOutcome& outcome : outcomes) letters += "HNRT"[outcome.status()];
    return letters;
  }

  // With `row`, records what releases 0.2.0 and 0.3.0 did for an imported one.
  void enter_deposit(const std::string& reference, int64_t amount = 500,
                     const std::string& row = "") {
    wire::DepositRequest request;
    request.set_account(kTestAccount.to_text());
    request.set_amount(amount);
    request.set_reference(reference);
    request.set_undoes_reversal(true);
    if (!row.empty()) {
      request.set_alternative_reference("row:" + compute_sha256({insert_code(row)}).to_hex());
    }
    run_transaction([&](sql::Connection& connection) {
      return accounting::record_deposit(connection, request, kUnixTimeS);
    }).value();
  }

  void reverse_deposit(const std::string& reference) {
    wire::ReverseDepositRequest request;
    request.set_reference(reference);
    run_transaction([&](sql::Connection& connection) {
      return accounting::reverse_deposit(connection, request, kUnixTimeS);
    }).value();
  }

  int64_t get_balance() {
    const auto account = run_transaction([](sql::Connection& connection) {
      return accounting::get_account(connection, kTestAccount.to_text());
    });
    return account.value().balance.value;
  }

 private:
  static constexpr int64_t kUnixTimeS =
      (kFirstDate + std::chrono::days(10)).time_since_epoch() / 1s;

  std::shared_ptr<sql::Database> database_ =
      sql::Database::from_url(sql::create_test_database()).value();
};

class ImportTest : public testing::TestWithParam<Format>, public TestLedger {
 protected:
  std::string import_transfers(const std::vector<BankTransfer>& transfers,
                               const ImportOptions& options = {}) {
    return import_file(make_export(GetParam(), transfers), options);
  }

  std::string import_in_other_format(const std::vector<BankTransfer>& transfers,
                                     const ImportOptions& options = {}) {
    const Format format = kFormats.at((static_cast<size_t>(GetParam()) + 1) % kFormats.size());
    return import_file(make_export(format, transfers), options);
  }

  static bool has_balances() { return GetParam() <= Format::kMt940; }
};

TEST_P(ImportTest, OverlappingExportsCreditEachTransferOnce) {
  EXPECT_EQ(import_transfers({{1, "A1"}, {2, "A2"}}, {.is_dry_run = true}), "NN");
  EXPECT_EQ(import_transfers({{1, "A1"}, {2, "A2"}}), "NN");
  EXPECT_EQ(import_file(make_export(GetParam(), {{3, "A4"}, {2, "A3"}, {2, "A2"}}, 1)), "NNR");
  EXPECT_EQ(get_balance(), 2000);
}

TEST_P(ImportTest, OverlappingExportsWithoutIdsCreditEachTransferOnce) {
  EXPECT_EQ(import_transfers({{1}, {2}}), "NN");
  EXPECT_EQ(import_file(make_export(GetParam(), {{2}, {3}}, 1)), "RN");
}

TEST_P(ImportTest, EqualRowsAreTwoTransfersOnlyIfBalancesOrTheTreasurerSaySo) {
  for (const BankTransfer& transfer : {BankTransfer{1}, BankTransfer{2, "A1"}}) {
    const BankExport file = make_export(GetParam(), {transfer, transfer});
    EXPECT_EQ(import_file(file), has_balances() ? "NN" : "NH");
    EXPECT_EQ(import_file(file, {.new_rows = {.has_all = true}}), has_balances() ? "RR" : "RN");
    EXPECT_EQ(import_file(file, {.new_rows = {{file.rows[0].number, file.rows[1].number}}}), "RR");
  }
  EXPECT_EQ(get_balance(), 2000);
}

TEST_P(ImportTest, RowAfterTodayIsHeldBack) {
  EXPECT_EQ(import_transfers({{1, "A1"}, {2, "A2"}}, {.today = kFirstDate + std::chrono::days(1)}),
            "NH");
  EXPECT_EQ(import_transfers({{1, "A1"}, {2, "A2"}}), "RN");
}

TEST_P(ImportTest, ReturnedRowStaysHeldBackInOtherFiles) {
  BankExport file = make_export(GetParam(), {{1, "A1"}, {20, "A2"}});
  file.rows[0].deposit->set_return_reason("the bank may take it back");
  EXPECT_EQ(import_file(file), "HN");
  EXPECT_EQ(import_transfers({{1, "A1"}, {20, "A2"}}, {.new_rows = {.has_all = true}}), "HR");
  EXPECT_EQ(import_in_other_format({{2, "B1"}}), "H");
  EXPECT_EQ(get_balance(), 500);
  EXPECT_EQ(import_file(file, {.new_rows = {.numbers = {file.rows[0].number}}}), "NR");
  EXPECT_EQ(import_transfers({{1, "A1"}, {20, "A2"}}), "RR");
  EXPECT_EQ(import_file(file), "HR");
  reverse_deposit("A1");
  EXPECT_EQ(import_file(file), "TR");
  EXPECT_EQ(get_balance(), 500);
}

TEST_P(ImportTest, TransferThatReplacesAReturnedOneIsCredited) {
  BankExport file = make_export(GetParam(), {{1, "A1"}, {3, "A2"}});
  file.rows[0].deposit->set_return_reason("the bank may take it back");
  EXPECT_EQ(import_file(file), "HN");
  EXPECT_EQ(import_file(file), "HR");
}

TEST_P(ImportTest, RowThatMayReplaceAnUnlistedDepositIsHeldBack) {
  EXPECT_EQ(import_transfers({{1, "A1"}, {4, "A2"}}), "NN");
  EXPECT_EQ(import_file(make_export(GetParam(), {{4, "B2"}}, 1)), "H");
  EXPECT_EQ(import_transfers({{1, "A1"}, {5, "B2"}}), "RH");
  EXPECT_EQ(import_file(make_export(GetParam(), {{5, "A3"}}, 2)), "N");
}

TEST_P(ImportTest, SameIdIsRecognizedInAnotherFormat) {
  EXPECT_EQ(import_transfers({{1, "A1"}}), "N");
  EXPECT_EQ(import_in_other_format({{1, "A2"}, {1, "a1"}}), "NR");
}

TEST_P(ImportTest, SimilarTransferInAnotherFormatWaitsForADecision) {
  EXPECT_EQ(import_transfers({{1, "A1"}, {20, "A2"}}), "NN");
  const std::vector<BankTransfer> transfers = {{3, "B1"}, {20, "B2"}, {27, "B3"}};
  EXPECT_EQ(import_in_other_format(transfers), "HHN");
  EXPECT_EQ(import_in_other_format(transfers, {.recorded_rows = {.has_all = true}}), "RRR");
  EXPECT_EQ(import_in_other_format(transfers), "RRR");
  EXPECT_EQ(import_in_other_format({{21, "B4"}}), "N");
  EXPECT_EQ(get_balance(), 2000);
}

TEST_P(ImportTest, OneDepositIsNotRecordedForTwoTransfers) {
  EXPECT_EQ(import_transfers({{2, "A1"}}), "N");
  const std::vector<BankTransfer> transfers = {{1, "B1"}, {2, "B2"}};
  EXPECT_EQ(import_in_other_format(transfers, {.recorded_rows = {.has_all = true}}), "HR");
  EXPECT_EQ(import_in_other_format(transfers), "NR");
}

// The other format dates each transfer 3 days later, so the nearest deposit is the wrong one.
TEST_P(ImportTest, RowWhoseDepositWasAssignedToAnotherRowIsHeldBack) {
  EXPECT_EQ(import_transfers({{1, "A1"}, {5, "A2"}, {9, "A3"}}), "NNN");
  for (const BankTransfer& transfer : std::vector<BankTransfer>{{4, "B1"}, {8, "B2"}, {12, "B3"}}) {
    EXPECT_EQ(import_in_other_format({transfer}), "H");
    EXPECT_EQ(import_in_other_format({transfer}, {.recorded_rows = {.has_all = true}}), "R");
  }
  EXPECT_EQ(import_in_other_format({{13, "B4"}}), "N");
  EXPECT_EQ(get_balance(), 2000);
}

TEST_P(ImportTest, RecordedRowsOfOneFileEachGetADeposit) {
  EXPECT_EQ(import_transfers({{1, "A1"}, {5, "A2"}, {9, "A3"}}), "NNN");
  EXPECT_EQ(import_in_other_format({{4, "B1"}, {8, "B2"}, {12, "B3"}},
                                   {.recorded_rows = {.has_all = true}}),
            "RRR");
}

// Deposits that an earlier release imported on one day have no order by date.
TEST(StatementImportTest, RowOfEarlierReleaseIsHeldBackAfterItsDepositWasAssigned) {
  TestLedger ledger;
  ledger.enter_deposit("A1", 500, "2026-12-02\nA1\n@\n5.00");
  ledger.enter_deposit("A2", 500, "2027-01-02\nA2\n@\n5.00");
  EXPECT_EQ(ledger.import_file(make_export(Format::kCamt, {{1, "B2"}}),
                               {.recorded_rows = {.has_all = true}}),
            "R");
  EXPECT_EQ(ledger.import_file(make_export(Format::kCsv, {{1, "A2"}})), "R");
  for (const Format format : {Format::kCamt, Format::kOfx}) {
    EXPECT_EQ(ledger.import_file(make_export(format, {{-30, "B1"}}), {.is_dry_run = true}), "H");
  }
}

TEST_P(ImportTest, ReusedIdIsNeverDroppedSilently) {
  EXPECT_EQ(import_transfers({{1, "ORDER-7"}}), "N");
  EXPECT_EQ(import_transfers({{32, "ORDER-7"}}), "H");
  EXPECT_EQ(import_transfers({{32, "ORDER-7"}}, {.new_rows = {.has_all = true}}), "N");
  EXPECT_EQ(import_transfers({{32, "ORDER-7"}}), "R");
  EXPECT_EQ(get_balance(), 1000);
}

TEST_P(ImportTest, IdsThatChangeBetweenExportsCreditNothingTwice) {
  EXPECT_EQ(import_transfers({{1, "7"}, {20, "X1"}}), "NN");
  EXPECT_EQ(import_transfers({{1, "1"}}), "H");
  // For a CSV file, the treasurer has confirmed that the column identifies a transfer.
  if (GetParam() != Format::kCsv) {
    EXPECT_EQ(import_transfers({{1, "1"}, {20, "Y1"}}), "HH");
  }
}

TEST_P(ImportTest, ReversedTransferIsNotCreditedAgain) {
  EXPECT_EQ(import_transfers({{1, "A1"}}), "N");
  reverse_deposit("A1");
  EXPECT_EQ(import_transfers({{1, "A1"}}), "T");
  EXPECT_EQ(import_in_other_format({{1, "B1"}}), "H");
  EXPECT_EQ(import_in_other_format({{1, "A1"}}), "T");
  enter_deposit("A1");
  EXPECT_EQ(import_transfers({{1, "A1"}, {2, "A2"}}), "RN");
  EXPECT_EQ(get_balance(), 1000);
}

TEST_P(ImportTest, ManualDepositHoldsBackRowsUntilOneIsIdentified) {
  enter_deposit("by-phone");
  EXPECT_EQ(import_transfers({{9, "A1"}, {24, "A2"}, {25, "A3"}}), "HHN");
  EXPECT_EQ(import_transfers({{9, "A1"}}, {.recorded_rows = {.has_all = true}}), "R");
  EXPECT_EQ(import_transfers({{24, "A2"}}), "N");
  enter_deposit("A4");
  EXPECT_EQ(import_transfers({{12, "A5"}, {11, "A4"}}), "NR");
  EXPECT_EQ(get_balance(), 2500);
}

TEST_P(ImportTest, RowReplacesReversedManualDeposit) {
  enter_deposit("by-phone");
  enter_deposit("A1", 50);
  for (const char* reference : {"by-phone", "A1"}) {
    EXPECT_EQ(import_transfers({{9, "A1"}}), "H");
    reverse_deposit(reference);
  }
  EXPECT_EQ(import_transfers({{9, "A1"}}), "N");
  EXPECT_EQ(get_balance(), 500);
}

TEST_P(ImportTest, RowsOfEarlierReleaseAreNotCreditedAgain) {
  enter_deposit("A1", 500, "a row with other columns");
  enter_deposit("2027-01-03 Film", 500, "2027-01-03\nA2\n@\n5.00");
  EXPECT_EQ(import_transfers({{40, "A1"}}), "H");
  EXPECT_EQ(import_transfers({{1, "A1"}, {2, "A2"}, {25, "A3"}}),
            GetParam() == Format::kCsv ? "RRN" : "RHN");
}

INSTANTIATE_TEST_SUITE_P(AllFormats, ImportTest, testing::ValuesIn(kFormats));

TEST(StatementImportTest, EqualTransferInNextStatementOfTheDayIsHeldBack) {
  TestLedger ledger;
  EXPECT_EQ(ledger.import_file(make_export(Format::kMt940, {{1}})), "N");
  EXPECT_EQ(ledger.import_file(make_export(Format::kMt940, {{1}}, 1)), "H");
}

// Imports one file for each of `rows`.
std::string import_csv_rows(const std::vector<std::string>& rows) {
  TestLedger ledger;
  std::vector<CsvProfile> profiles;
  std::string letters;
  for (const std::string& row : rows) {
    const std::string text = insert_code("Date,ID,Text,Amount\n" + row);
    confirm_profile(profiles, text).value();
    letters += ledger.import_file(read_csv(profiles, text).value());
  }
  return letters;
}

TEST(CsvImportTest, OnlyUniqueIdAndSameDateIdentifyAChangedRow) {
  EXPECT_EQ(import_csv_rows({"2027-01-04,A1,@,5.00", "1/4/2027,A1,Film @,5"}), "NH");
  EXPECT_EQ(import_csv_rows({"2027-01-14,A1,@,5.00", "1/14/2027,A1,Film @,5"}), "NR");
  // The profile has no date column, since the format is unknown.
  EXPECT_EQ(import_csv_rows({"4 janv.,A1,@,5.00\n", "4 mars,A1,@,5.00\n"}), "NH");
  EXPECT_EQ(import_csv_rows({"2027-01-04,1,@,5.00", "2027-01-04,1,Film @,5.00"}), "NH");
  EXPECT_EQ(import_csv_rows({"02/01/2027,A1,@,5.00", "01/02/2027,A1,@,5.00"}), "NH");
}

TEST(CsvImportTest, IdOfAnotherAmountIsAmbiguousOnlyNearItsDate) {
  EXPECT_EQ(import_csv_rows({"2027-01-04,A1,@,5.00", "2027-01-05,A1,@,7.00", "2027-02-04,A1,@,7.00",
                             "2027-02-04,A1,@,7.00"}),
            "NHNR");
}

TEST(StatementImportTest, UndatedPendingReturnHoldsCreditsUpTo31DaysAfterImport) {
  TestLedger ledger;
  const auto import_entries = [&](const std::vector<CamtEntry>& entries) {
    const std::string text =
        std::regex_replace(format_camt(entries), std::regex("<BookgDt><Dt></Dt></BookgDt>"), "");
    return ledger.import_file(parse_statement_file(insert_code(text), kEuro).value());
  };
  EXPECT_EQ(import_entries({{.id = "", .status = "PDNG", .date = ""},
                            {.id = "", .direction = "DBIT", .status = "PDNG", .date = ""}}),
            "HH");
  EXPECT_EQ(import_entries({{.id = "A1", .date = "2026-06-01"}}), "H");
  // Another returned credit does not account for the pending one.
  EXPECT_EQ(import_entries({{.id = "A2", .date = "2027-01-02"},
                            {.id = "A3", .direction = "DBIT", .date = "2027-01-03"},
                            {.id = "A4", .date = "2027-01-20"}}),
            "HHH");
  EXPECT_EQ(import_entries({{.id = "A5", .date = "2027-02-11"}}), "H");
  EXPECT_EQ(import_entries({{.id = "A6", .date = "2027-02-12"}}), "N");
}

TEST(StatementImportTest, SharedEndToEndIdHidesNoReturn) {
  const auto format_details = [](const std::string& text) {
    return fmt::format(
        "<TxDtls><Refs><EndToEndId>2027-01</EndToEndId></Refs><RmtInf><Ustrd>{}</Ustrd></RmtInf>"
        "</TxDtls>",
        text);
  };
  const auto is_row_held = [](const std::vector<CamtEntry>& entries, size_t number) {
    const BankExport file = parse_statement_file(insert_code(format_camt(entries)), kEuro).value();
    return !std::ranges::find(file.rows, number, &BankRow::number)
                ->deposit->return_reason()
                .empty();
  };
  const CamtEntry other_credit{.id = "A2",
                               .date = "2027-01-05",
                               .details = format_details(format_payment_code(AccountId{{{2}}}))};
  for (const char* text : {"@", "Return"}) {
    const CamtEntry debit{
        .id = "A3", .direction = "DBIT", .date = "2027-01-06", .details = format_details(text)};
    EXPECT_TRUE(is_row_held({{.details = format_details("@")}, other_credit, debit}, 1)) << text;
  }
  // Only the other payer's credit has the return's id.
  EXPECT_TRUE(is_row_held(
      {{},
       other_credit,
       {.id = "A3", .direction = "DBIT", .date = "2027-01-06", .details = format_details("@")}},
      1));
  // A refund bounces after the other payer's credit.
  EXPECT_TRUE(is_row_held({{.direction = "DBIT", .details = format_details("@")},
                           other_credit,
                           {.id = "A3", .date = "2027-01-06"}},
                          3));
}

TEST(StatementImportTest, StatementThatAFileHasTwiceIsCreditedOnce) {
  for (const std::string id : {"", "//A1"}) {
    const std::string text = insert_code(format_mt940(":61:270104C5,NTRF@" + id, "5,"));
    EXPECT_EQ(TestLedger().import_file(parse_statement_file(text + text, kEuro).value()), "NH");
  }
}

// A treasurer who is shown only last month's deposit would take the row for another transfer.
TEST(StatementImportTest, AmbiguousRowNamesEachSimilarDepositAndTheMostLikelyFirst) {
  std::vector<accounting::KnownTransfer> transfers = {
      {"November", 70}, {"December", 99}, {"January", 130}, {"February", 158}};
  wire::DepositRequest row;
  row.add_unix_days(100);
  EXPECT_THAT(accounting::match_rows({&row, 1}, transfers, 160).at(0).transfer_indexes,
              testing::ElementsAre(2, 3, 1));
}

TEST(StatementImportTest, LedgerOfEarlierReleaseGetsNoRow) {
  const auto call_ledger = [](const wire::ImportDepositsRequest& request) {
    EXPECT_EQ(request.deposits_size(), 0);
    return wire::ImportDepositsResponse();
  };
  EXPECT_EQ(import_rows(make_export(Format::kCamt, {{1}}).rows, {}, call_ledger).error().code,
            ErrorCode::kUnsupportedVersion);
}

// Imports random periods of one history of equal transfers, in random formats. Each format has the
// bank's ids, ids of its own, row numbers or none.
void check_random_imports(unsigned seed) {
  std::mt19937 random(seed);
  std::vector<int> days(12);
  std::ranges::generate(days, [&] { return random() % 40; });
  std::ranges::sort(days);
  std::array<size_t, kFormats.size()> id_kinds{};
  std::ranges::generate(id_kinds, [&] { return random() % 4; });
  const bool has_row_numbers = std::ranges::count(id_kinds, 2) > 0;
  const auto get_first_index = [&](int day) -> size_t {
    return std::ranges::lower_bound(days, day) - days.begin();
  };
  TestLedger ledger;
  std::set<size_t> credited_indexes;
  for (int import_index = 0; import_index < 8; ++import_index) {
    const size_t format_index = random() % kFormats.size();
    // An export starts with a day, and may end within one.
    const size_t first = get_first_index(days[random() % days.size()]);
    std::vector<BankTransfer> transfers(1 + random() % (days.size() - first));
    for (size_t offset = 0; offset < transfers.size(); ++offset) {
      const std::array ids = {fmt::format("BANK{}", first + offset),
                              fmt::format("F{}-{}", format_index, first + offset),
                              std::to_string(offset + 1), std::string()};
      transfers[offset] = {days[first + offset], ids.at(id_kinds.at(format_index))};
    }
    const std::string letters =
        ledger.import_file(make_export(kFormats.at(format_index), transfers, first));
    std::map<int, size_t> accepted_counts;  // By day.
    for (size_t offset = 0; offset < letters.size(); ++offset) {
      if (letters[offset] == 'H') continue;
      // Row numbers can swap two transfers of one day, which are equal in everything else.
      const int day = days[first + offset];
      const size_t index =
          has_row_numbers ? get_first_index(day) + accepted_counts[day]++ : first + offset;
      credited_indexes.insert(index);
    }
    ASSERT_EQ(ledger.get_balance(), 500 * std::ssize(credited_indexes))
        << "seed " << seed << ", import " << import_index << ": " << letters;
  }
  EXPECT_THAT(credited_indexes, testing::Not(testing::IsEmpty()));
}

TEST(StatementImportTest, RandomImportsNeitherDoubleNorDropATransfer) {
  for (unsigned seed = 0; seed < 60; ++seed) check_random_imports(seed);
}

// Each format has its own ids and its own offset of the dates. Some transfers were entered by hand.
// The treasurer decides each ambiguous row correctly, but cannot say which deposit it is.
void check_random_decisions(unsigned seed) {
  std::mt19937 random(seed);
  std::vector<int> days(10);
  std::ranges::generate(days, [&] { return static_cast<int>(random() % 50) - 20; });
  std::ranges::sort(days);
  std::array<int, kFormats.size()> day_offsets{};
  std::ranges::generate(day_offsets, [&] { return random() % 7; });
  TestLedger ledger;
  std::set<size_t> credited_indexes;
  for (size_t index = 0; index < days.size() && days[index] < 10; ++index) {
    if (random() % 4 != 0) continue;
    ledger.enter_deposit(fmt::format("manual-{}", index));
    credited_indexes.insert(index);
  }
  for (int import_index = 0; import_index < 16; ++import_index) {
    const size_t format_index = random() % kFormats.size();
    const size_t first =
        std::ranges::lower_bound(days, days[random() % days.size()]) - days.begin();
    std::vector<BankTransfer> transfers(std::min<size_t>(1 + random() % 3, days.size() - first));
    for (size_t offset = 0; offset < transfers.size(); ++offset) {
      transfers[offset] = {days[first + offset] + day_offsets.at(format_index),
                           fmt::format("F{}-{}", format_index, first + offset)};
    }
    const BankExport file = make_export(kFormats.at(format_index), transfers, first);
    ImportOptions options;
    // One decision can make another row ambiguous.
    for (size_t round = 0; round < transfers.size(); ++round) {
      const std::string preview =
          ledger.import_file(file, {.is_dry_run = true,
                                    .new_rows = options.new_rows,
                                    .recorded_rows = options.recorded_rows});
      for (size_t offset = 0; offset < transfers.size(); ++offset) {
        RowSelection& selection =
            credited_indexes.contains(first + offset) ? options.recorded_rows : options.new_rows;
        if (preview[offset] == 'H') selection.numbers.insert(file.rows[offset].number);
      }
    }
    for (size_t offset = 0; offset < transfers.size(); ++offset)
      credited_indexes.insert(first + offset);
    const std::string letters = ledger.import_file(file, options);
    ASSERT_EQ(ledger.get_balance(), 500 * std::ssize(credited_indexes))
        << "seed " << seed << ", import " << import_index << ": " << letters;
    ASSERT_FALSE(letters.contains('H')) << "seed " << seed << ", import " << import_index;
  }
}

TEST(StatementImportTest, CorrectDecisionsNeitherDoubleNorDropATransfer) {
  for (unsigned seed = 0; seed < 70; ++seed) check_random_decisions(seed);
}

}  // namespace
}  // namespace larkspur::bank_import
