#include <gmock/gmock.h>

#include "ledger/bank_import/test_files.hpp"

namespace larkspur::bank_import {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;

// Reads `text` with the profile that `sample` and `options` give.
std::vector<std::string> read_later_rows(const std::string& sample, const std::string& text,
                                         const ProfileOptions& options = {}) {
  std::vector<CsvProfile> profiles;
  const Result<> saved = confirm_profile(profiles, insert_code(sample), options);
  if (!saved) return {saved.error().message};
  return describe_rows(read_csv(profiles, insert_code(text)));
}

std::vector<std::string> read_rows(const std::string& text, const ProfileOptions& options = {}) {
  return read_later_rows(text, text, options);
}

// Each export has one settled deposit of 1234.50, in a layout that a bank uses.
TEST(CsvExportTest, ReadsLayoutsOfBanks) {
  const std::vector<std::pair<std::string, ProfileOptions>> layouts = {
      {"Umsatzliste;vom 08.01.2027 16:57\r\n\r\nSaldo;150,00;EUR\r\n\r\nGebucht, nicht vorgemerkt, "
       "ohne Gew\xe4hr\r\nTag;Valuta;Name;Zweck;Saldo;W\xe4hrung;Betrag;W\xe4hrung\r\n"
       "04.01.2027;04.01.2027;M\xfcller;\"Dorf; @\r\ndanke\";9,00;EUR;1.234,50;EUR\r\n"
       "05.01.2027;05.01.2027;Miete;@;9,00;EUR;-300,00;EUR\r\nSumme;;;;;;934,50\r\n",
       {}},
      {"Konto;Text;Datum;Soll;Haben\n17;@;04.01.2027;0,00;1234,5\n17;@;05.01.2027;3,00;0,00\n", {}},
      {"Date,Text,Paid out,Paid in\n04 Jan 2027,@,,\"1,234.50\"\n05 Jan 2027,@,3.00,\n", {}},
      {"Datum,Tekst,Af Bij,Bedrag (EUR)\n20270104,@,Bij,\"1234,50\"\n20270105,@,Af,\"3,00\"\n", {}},
      {"\"Nr\",\"\",\"Data\",\"Tekstas\",\"Suma\",\"D/K\",\"Kodas\",\"Kitas\",\n"
       "\"LT7\",\"20\",\"2027-01-04\",\"UAB \"Kinas\" @\",\"1234.50\",\"K\",\n"
       "\"LT7\",\"20\",\"2027-01-05\",\"@\",\"3.00\",\"D\",\n",
       {.amount_column = "Suma"}},
      {"AT12;Film, Ton, Licht @;04.01.2027;+1.234,50;EUR;\nAT12;@;05.01.2027;-3,00;EUR;\n",
       {.amount_column = "4"}},
      {"\xEF\xBB\xBFsep=;\nDate;Libell\xC3\xA9;Montant\n04/01/2027;@;1\u202f234,50 €\n"
       "15/01/2027;@;\u22123,00 €\n",
       {}},
      {"Date\tText\tAmount\nJan 4, 2027\t@\t1'234.50\nJan 5, 2027\t@\t(3.00)\n", {}},
      {"Date|Text|Amount\n2027-01-04T10:00:00Z|@|1234.50 CR\n2027-01-05 10:00|@|3.00 DR\n", {}},
      {"Tag;Text;Betrag\n4.1.27;@;1234,50\n5.1.27;@;3,00-\n", {}},
      {"Date,Text,Amount,State\n,Shop,-3.00,PENDING\n2027-01-04,@,1234.50,COMPLETED\n",
       {.settled_cells = {"state=Completed"}}},
  };
  for (const auto& [text, options] : layouts) {
    std::vector<std::string> rows = read_rows(text, options);
    if (std::ranges::count(text, '@') == 2) {
      EXPECT_THAT(rows.back(), HasSubstr("counts as outgoing")) << text;
      rows.pop_back();
    }
    EXPECT_THAT(rows, ElementsAre(EndsWith(" 123450"))) << text;
  }
}

TEST(CsvExportTest, ProfileIsFoundByItsColumnsOnly) {
  const std::string sample = "id,text,Amount (EUR)\nA1,@,5.00\n";
  EXPECT_THAT(read_later_rows(sample, "\"ID\";Text ;amount (EUR);\r\nA2;@;6.00;\r\n"),
              ElementsAre("2 A2 600"));
  for (const std::string header : {"id,text,Amount (USD)", "text,id,Amount (EUR)",
                                   "id,text,Amount (EUR),Status", "A1,@,5.00"}) {
    EXPECT_THAT(read_later_rows(sample, header + "\nA2,@,6.00\n"), ElementsAre("no profile"));
  }
}

TEST(CsvExportTest, ProfileIsNotSavedWhileAQuestionIsOpen) {
  for (const auto& [text, option] : std::map<std::string, std::string>{
           {"account,amount,reference\n@,50,A1\n", "--amounts-in"},
           {"id,text,amount,currency\nA1,@,1.500,EUR\n", "--decimal-separator"},
           {"id;text;amount\nA1;@;1.50\nA2;@;1,50\n", "--decimal-separator"},
           {"id,text,summa,saldo\nA1,@,5.00,9.00\n", "--amount-column"},
           {"text,amount\n@,5.00\n", "--reference-column"},
           {"id,text,amount,Status\nA1,@,5.00,Pending\n", "--settled"}}) {
    EXPECT_THAT(read_rows(text), ElementsAre(HasSubstr(option))) << text;
  }
}

TEST(CsvExportTest, ProposedOptionsAreQuotedForAShell) {
  const auto file = find_csv_table(
      insert_code("Day,Transaction ID,Text,It's $(x),Status\n2027-01-08,A1,@,5.00,Pending\n"
                  "2027-01-04,A2,@,5.00,Paid up\n"),
      {});
  EXPECT_EQ(format_options(propose_profile(file.value(), {.name = "bank"}, {"USD"}).value().profile,
                           file->table),
            "--save-profile bank --amount-column 'It'\\''s $(x)' --reference-column 'Transaction "
            "ID' --date-column Day --decimal-separator '.' --amounts-in currency --settled "
            "'Status=Paid up'");
}

TEST(CsvExportTest, AmountFollowsTheProfilesDecimalSeparator) {
  const std::string text = "id;text;amount\nA1;@;1.500\nA2;@;50\nA3;@;5.25\nA4;@;1,500\nA5;@;\n";
  EXPECT_THAT(read_later_rows("id;text;amount\nA0;@;5,00\n", text),
              ElementsAre("2 A1 150000", "3 A2 5000", HasSubstr("'5.25'"), HasSubstr("ambiguous"),
                          HasSubstr("has ''")));
  EXPECT_THAT(read_rows("id,text,amount,currency\nA1,@,1.500,EUR\n", {.decimal_separator = "."}),
              ElementsAre("2 A1 150"));
}

TEST(CsvExportTest, DecimalPlacesDoNotTurnUnitsIntoCurrency) {
  EXPECT_THAT(read_rows("account,amount,reference\n@,5000.00,A1\n@,EUR 5.00,A2\n@,50,A3\n",
                        {.amounts_in = BareNumber::kUnits}),
              ElementsAre(HasSubstr("whole number of units"), "3 A2 500", "4 A3 50"));
}

TEST(CsvExportTest, NamesCauseOfEachRowThatItCannotCredit) {
  const std::string header = "id,text,amount,currency\n";
  const std::string other_code = format_payment_code({{{2}}});
  EXPECT_THAT(read_later_rows(header + "A0,@,5.00,EUR\n",
                              header + "A1,gift,5.00,EUR\nA2,@,5.00,USD\nA3,@,£5.00,EUR\n" +
                                  "2.02E+15,@,5.00,EUR\n@,,5.00,EUR\nNOTPROVIDED,@,5.00,EUR\n" +
                                  "Monthly storage fee,@,5.00,EUR\nA4,@,5,00,EUR\nA5,@,5\n" +
                                  "A6,@ " + other_code + ",5.00,EUR\nA7 ABWE+Lee,@,5.00,EUR\n"),
              ElementsAre(HasSubstr("no valid payment code"), HasSubstr("'USD'"), HasSubstr("£"),
                          HasSubstr("rounded"), HasSubstr("unique id"), HasSubstr("unique id"),
                          HasSubstr("unique id"), HasSubstr("more cells"), HasSubstr("cut off"),
                          HasSubstr("several accounts"), "12 A7 ABWE+Lee 500"));
}

TEST(CsvExportTest, RefusesRowsThatTheHeaderDoesNotDescribe) {
  EXPECT_THAT(read_rows("id,text,amount\nA1,\"@,5.00\nA2,@,6.00\n"),
              ElementsAre(HasSubstr("not closed")));
  EXPECT_THAT(read_rows("id;text;amount\nA1;\"Dune @;5.00\nA2;@ Dune\";7.00\n"),
              ElementsAre(HasSubstr("row 2: a quotation mark joins")));
  EXPECT_THAT(
      read_rows("id,text,amount,balance\nA1,@,5.00,9\nid,text,balance,amount\nA2,@,900,5\n"),
      ElementsAre("2 A1 500", HasSubstr("heading in row 3")));
  EXPECT_THAT(read_rows("A1,@,5.00\nid,text,amount\nA2,@,6.00\n"),
              ElementsAre(HasSubstr("above the header"), "3 A2 600"));
}

TEST(CsvExportTest, RowWhoseCellsHaveShiftedIsNamedAndConfirmsNothing) {
  EXPECT_THAT(read_rows("id,name,text,amount,balance,kind\nA1,Lee,@,5.00,900.00,K\n"
                        R"(A2,"UAB "Kinas"","@",7.00,907.00,K)"),
              ElementsAre("2 A1 500", HasSubstr("it has 5 cells")));
  EXPECT_THAT(read_rows("date,name,text,amount\n2027-01-04,Lee,@,5.00\n2027-01-05,gift,7.00\n"),
              ElementsAre(EndsWith(" 500"), HasSubstr("it has 3 cells")));
}

TEST(CsvExportTest, UnquotedDelimiterBeforeEmptyLastColumnHoldsRowBack) {
  for (const std::string end : {"\n", ",\n"}) {
    const std::string sample = "id,text,debit,credit,note\nA1,@,,5.00," + end;
    for (const char* row :
         {"A2,@,,1,234.50,", "A2,@, thanks,,5.00,", "A2,refund @, sorry,5.00,,"}) {
      EXPECT_THAT(read_rows(fmt::format("{}{}{}", sample, row, end)),
                  ElementsAre("2 A1 500", HasSubstr("more cells")))
          << row;
    }
  }
}

// A spreadsheet pads the header to the widest row.
TEST(CsvExportTest, CellBeyondPaddedHeaderHoldsRowBack) {
  EXPECT_THAT(read_later_rows("id,text,amount\nA1,@,5.00\n",
                              "id,text,amount,\nA1,@,5,\nA2,@ invoice 17,2026,50\n"),
              ElementsAre("2 A1 500", HasSubstr("'50', which is new")));
}

TEST(CsvExportTest, TruncatedLastAmountIsHeldBack) {
  const std::string sample = "id;text;amount\nA1;@;5,00\n";
  const std::string start = sample + "A2;@;";
  for (const char* amount : {"1", "1.234", "1.234,5"}) {
    EXPECT_THAT(read_later_rows(sample, start + amount),
                ElementsAre("2 A1 500", HasSubstr("cut off")));
  }
  EXPECT_EQ(read_later_rows(sample, start + "1.234,56").back(), "3 A2 123456");
  EXPECT_EQ(read_later_rows(sample, start + "12\n").back(), "3 A2 1200");
}

TEST(CsvExportTest, PendingMarkInAnyColumnHoldsRowBackUntilTheProfileIsSavedWithIt) {
  const std::string header = "date,booked,id,text,amount,balance,remark,Estado\n";
  const std::string sample =
      insert_code(header + "2027-01-04,2027-01-04,A1,@,5.00,9.00,,Completado\n" +
                  "2027-01-05,,,Shop,-3.00,,Pending,Pendiente\n");
  for (const auto& [column, row] : std::vector<std::pair<std::string, std::string>>{
           {"'booked'", "2027-01-05,,A2,@,5.00,14.00,,Completado"},
           {"'booked'", "2027-01-05,Pending,A2,@,5.00,14.00,,Completado"},
           {"'id'", "2027-01-05,2027-01-05,,@,5.00,14.00,,Completado"},
           {"'id'", "2027-01-05,2027-01-05,Pending,@,5.00,14.00,,Completado"},
           {"'balance'", "2027-01-05,2027-01-05,A2,@,5.00,,,Completado"},
           {"'balance'", "2027-01-05,2027-01-05,A2,@,5.00,Pending,,Completado"},
           {"'remark'", "2027-01-05,2027-01-05,A2,@,5.00,14.00,Pending,Completado"},
           {"'Estado'", "2027-01-05,2027-01-05,A2,@,5.00,14.00,,Pendiente"}}) {
    std::vector<CsvProfile> profiles;
    const std::string text = insert_code(header + row);
    ASSERT_TRUE(confirm_profile(profiles, sample));
    EXPECT_THAT(describe_rows(read_csv(profiles, text)), ElementsAre(HasSubstr(column))) << row;
    ASSERT_TRUE(confirm_profile(profiles, text));
    EXPECT_THAT(describe_rows(read_csv(profiles, text)), ElementsAre(EndsWith(" 500"))) << row;
    EXPECT_THAT(describe_rows(read_csv(profiles, sample)), ElementsAre("2 A1 500"));
  }
}

TEST(CsvExportTest, CreditsOnlySettledValues) {
  EXPECT_THAT(read_rows("id,text,amount,Status\nA1,@,5.00,Declined\nA2,@,6.00,\n"
                        "A3,@,7.00,COMPLETED\nA4,@,8.00,Posted\nA5,@,9.00,not completed\n",
                        {.settled_cells = {"Status=Completed", "Status=Posted"}}),
              ElementsAre(HasSubstr("'Declined'"), HasSubstr("has ''"), "4 A3 700", "5 A4 800",
                          HasSubstr("'not completed'")));
}

// "Tila" means status, and this bank's code for a pending transfer is 2.
TEST(CsvExportTest, NumericCodeOfUnsettledTransferHoldsItBack) {
  EXPECT_THAT(
      read_rows("id,text,amount,Tila\nA1,@,5.00,2\nA2,@,5.00,1\n", {.settled_cells = {"Tila=1"}}),
      ElementsAre(HasSubstr("'Tila' has '2'"), "3 A2 500"));
}

TEST(CsvExportTest, NewValueOfCategoryIsHeldBackUntilTheProfileIsSavedWithIt) {
  for (const auto& [column, known, value] :
       std::vector<std::array<std::string, 3>>{{"Tapahtumalaji", "Pano", "Otto"},
                                               {"Info", "Umsatz gebucht", "Umsatz vorgemerkt"},
                                               {"Type", "Transfer", "Transfer sent"},
                                               {"Type", "166", "Katevaraus"},
                                               {"Type", "Deposit", "Transfer"},
                                               {"Type", "Transfer", "Payment"},
                                               {"Status", "completed", "not completed"},
                                               {"Pending", "", "1"},
                                               {"Details", "CREDIT", "CHECK"},
                                               {"Debit/Credit", "0", "1"},
                                               {"X", "+", "-"}}) {
    const std::string sample = fmt::format(
        "id,text,amount,{0}\nA1,@,5.00,{1}\nA2,gift,5.00,{1}\nA3,grant,5.00,{1}\n", column, known);
    const std::string text =
        insert_code(fmt::format("id,text,amount,{}\nB1,@,5.00,{}\n", column, value));
    std::vector<CsvProfile> profiles;
    ASSERT_TRUE(confirm_profile(profiles, insert_code(sample), {.is_all_settled = true}));
    EXPECT_THAT(describe_rows(read_csv(profiles, text)),
                ElementsAre(HasSubstr(fmt::format("'{}' has '{}', which is new", column, value))));
    ASSERT_TRUE(confirm_profile(profiles, text, {.is_all_settled = true}));
    EXPECT_THAT(describe_rows(read_csv(profiles, text)), ElementsAre("2 B1 500"));
    EXPECT_EQ(describe_rows(read_csv(profiles, insert_code(sample))).front(), "2 A1 500");
  }
}

TEST(CsvExportTest, SavingAgainDoesNotConfirmANewStatusByItself) {
  std::vector<CsvProfile> profiles;
  const std::string text = insert_code("id,text,amount,Status\nA1,@,5.00,");
  ASSERT_TRUE(confirm_profile(profiles, text + "Booked", {.is_all_settled = true}));
  EXPECT_TRUE(confirm_profile(profiles, text + "Booked"));
  EXPECT_FALSE(confirm_profile(profiles, text + "Pending"));
}

TEST(CsvExportTest, SavingKeepsOmittedOptionsOnlyUnderTheSameName) {
  std::vector<CsvProfile> profiles;
  const std::string text = insert_code("id;text;amount;Tila\nA1;@;5,00;2\n");
  ASSERT_TRUE(confirm_profile(profiles, "id;text;amount;Tila\nA0;fee;-1.00;1\n",
                              {.name = "first", .settled_cells = {"Tila=1"}}));
  EXPECT_THAT(confirm_profile(profiles, text, {.name = "first"}).error().message,
              HasSubstr("check --decimal-separator"));
  ASSERT_TRUE(confirm_profile(profiles, text, {.name = "first", .decimal_separator = ","}));
  EXPECT_EQ(profiles.at(0).decimal_separator, ",");
  EXPECT_THAT(describe_rows(read_csv(profiles, text)), ElementsAre(HasSubstr("--settled")));
  ASSERT_TRUE(confirm_profile(profiles, text, {.name = "second"}));
  EXPECT_THAT(describe_rows(read_csv(profiles, text)), ElementsAre("2 A1 500"));
}

TEST(CsvExportTest, NewPayerOrStatementNumberHoldsNoRowBack) {
  const std::string header = "id,text,amount,name,statement\n";
  EXPECT_THAT(read_later_rows(header + "A1,@,5.00,Lee,1\nA2,@,5.00,Kim,1\nA3,@,5.00,Roy,1\n" +
                                  "A4,@,5.00,Ito,1\n",
                              header + "B1,@ pending USD refund,5.00,Ron Rückert,2\n"),
              ElementsAre("2 B1 500"));
}

TEST(CsvExportTest, OutgoingValueOverridesTheSign) {
  for (const std::string rows : {"Type\nA1,@,5.00,D\n", "Details\nA1,@,5.00,DEBIT\n"})
    EXPECT_THAT(read_rows("id,text,amount," + rows), ElementsAre(HasSubstr("pass --outgoing")))
        << rows;
  EXPECT_THAT(read_rows("id,text,amount,Details\nA1,@,5.00,DEBIT\nA2,@,6.00,CREDIT\n"),
              ElementsAre(HasSubstr("counts as outgoing"), "3 A2 600"));
  EXPECT_THAT(read_rows("id,text,amount,Type\nA1,@,5.00,D\nA2,@,6.00,C\n"),
              ElementsAre(HasSubstr("counts as outgoing"), "3 A2 600"));
  EXPECT_THAT(read_rows("id,text,Debit/credit,amount\nA1,@,Debit,5.00\nA2,@,Credit,6.00\n"),
              ElementsAre(HasSubstr("counts as outgoing"), "3 A2 600"));
  EXPECT_THAT(read_rows("id,text,Laji,amount\nA1,@,Otto,5.00\nA2,@,Pano,6.00\n",
                        {.outgoing_cells = {"Laji=Otto"}}),
              ElementsAre(HasSubstr("counts as outgoing"), "3 A2 600"));
}

TEST(CsvExportTest, NoProfileConfirmsAnotherCurrencyByItself) {
  for (const auto& [text, name] : std::map<std::string, std::string>{
           {"id,text,Amount (USD)\nA1,@,5.00\n", "USD"},
           {"id,text,Amount [\xa3]\nA1,@,5.00\n", "£"},
           {"id,text,amount_usd\nA1,@,5.00\n", "another currency"},
           {"id,text,amount,Balance CHF\nA1,@,5.00,9\n", "CHF"},
           {"Currency;USD\nid;text;amount\nA1;@;5.00\n", "USD"},
           {"id,text,amount,Valuta\nA1,@,5.00,SEK\n", "SEK"},
           {"id,text,amount,Valuta\nA1,@,5.00,sek\n", "sek"},
           {"id,text,amount,X\nA1,@,5.00,$\n", "$"},
           {"id,text,amount,Ccy\nA0,fee,-1.00,EUR\nA1,@,5.00,752\n", "752"},
           {"id,text,amount\nA1,@,5.00 kr\n", "kr"}}) {
    EXPECT_THAT(read_rows(text), ElementsAre(HasSubstr(name))) << text;
  }
  EXPECT_THAT(read_rows("Owner,Ron Weber\nid,text,Amount (€)\nA1,@,5.00\n"),
              ElementsAre("3 A1 500"));
  EXPECT_THAT(
      read_rows("id,text,amount,Original\nA1,@,5.00,6.00 USD\n", {.ignored_columns = {"Original"}}),
      ElementsAre("2 A1 500"));
}

TEST(CsvExportTest, OnlyTheDateColumnDatesARow) {
  const auto get_days = [](const std::string& rows) {
    const std::string text = insert_code("Sort code,Day,Memo,text,amount\n" + rows);
    std::vector<CsvProfile> profiles;
    EXPECT_TRUE(confirm_profile(profiles, text));
    return read_csv(profiles, text).value().rows.at(0).deposit.value().unix_days();
  };
  constexpr int kExpectedDay = 20826;  // 8 January 2027.
  for (const char* date : {"2027-01-08", "08.01.27", "08 Jan 2027", "20270108", "08JAN2027"}) {
    EXPECT_THAT(get_days(fmt::format("20-11-45,{},09.03.2027,@,5.00\n", date)),
                ElementsAre(kExpectedDay));
  }
  EXPECT_THAT(get_days(",08/01/2027,,@,5.00\n"), ElementsAre(kExpectedDay, kExpectedDay + 205));
  EXPECT_THAT(get_days(",1/8/2027,,@,5.00\n,1/13/2027,,@,5.00\n"), ElementsAre(kExpectedDay));
}

TEST(CsvExportTest, DateInFormOfSortCodeNeedsNameOrOption) {
  EXPECT_THAT(read_rows("Date,text,amount\n15-01-27,@,5.00\n"),
              ElementsAre(HasSubstr("2 2027-01-15-")));
  const std::string text = "Booked,id,text,amount\n15-01-27,A1,@,5.00\n";
  EXPECT_THAT(read_rows(text), ElementsAre(HasSubstr("has dates or sort codes")));
  EXPECT_THAT(read_rows(text, {.date_column = "Booked"}), ElementsAre("2 A1 500"));
  EXPECT_THAT(read_rows(text, {.ignored_columns = {"Booked"}}), ElementsAre("2 A1 500"));
}

TEST(CsvExportTest, StatedDateOrderAppliesToEachSeparator) {
  for (const auto& [date, order] : {std::pair("27/01/05", "year-first"),
                                    {"27.01.05", "year-first"},
                                    {"27-Jan-05", "year-first"},
                                    {"01.05.27", "month-first"}}) {
    const std::string text = insert_code(fmt::format("Date,text,amount\n{},@,5.00\n", date));
    std::vector<CsvProfile> profiles;
    ASSERT_TRUE(confirm_profile(profiles, text, {.date_order = order}));
    EXPECT_EQ(read_csv(profiles, text).value().rows.at(0).booking_date, make_date(2027, 1, 5))
        << date;
  }
}

TEST(CsvExportTest, AccountsForEveryRow) {
  std::vector<CsvProfile> profiles;
  const std::string sample = "date,id,text,amount\n2027-01-02,A1,rent,-5.00\n";
  ASSERT_TRUE(confirm_profile(profiles, sample, {.notes = {"Closing balance"}}));
  const auto result = read_csv(profiles, sample +
                                             "2027-01-03,,RF9001,5.00\n2027-01-04,A3,gift,\"5,-\"\n"
                                             "2027-01-31,,Closing balance,5.00\nTotal,,,5.00\n");
  ASSERT_TRUE(result);
  EXPECT_THAT(result->outgoing_row_numbers, ElementsAre(2));
  EXPECT_THAT(result->rows, ElementsAre(testing::Field(&BankRow::number, 3),
                                        testing::Field(&BankRow::number, 4)));
  EXPECT_THAT(result->note_row_numbers, ElementsAre(5, 6));
}

TEST(CsvExportTest, RefusesInputPastItsLimits) {
  std::string text = "id,text,amount\nA1,gift,5.00\n";
  EXPECT_THAT(find_csv_table(text + std::string(300, ','), {}).error().message, HasSubstr("limit"));
  EXPECT_THAT(find_csv_table(text + std::string(kMaxRowSize + 1, 'x'), {}).error().message,
              HasSubstr("limit"));
  for (size_t index = 0; index < kMaxRowCount; ++index) text += "x\n";
  EXPECT_THAT(find_csv_table(text, {}).error().message, HasSubstr("limit"));
}

TEST(CsvExportTest, RefusesDamagedOrNewerProfiles) {
  EXPECT_EQ(parse_profiles(R"({"format_version": 3})").error().code,
            ErrorCode::kUnsupportedVersion);
  EXPECT_EQ(parse_profiles("{").error().code, ErrorCode::kCorruptData);
  EXPECT_EQ(parse_profiles(format_profiles({{.columns = {"a"}, .amount_index = 1}})).error().code,
            ErrorCode::kCorruptData);
}

TEST(CsvExportTest, TextCellHasNoFormulaUnderAnyDelimiter) {
  EXPECT_EQ(format_text_cell("a;=1;b| +2\t\"@c"), "\"a;'=1;b|' +2\t'\"\"@c\"");
}

TEST(CsvExportTest, SavingGuessesOutgoingValuesOnlyAmongNewOnes) {
  std::vector<CsvProfile> profiles;
  const std::string text = insert_code("id,text,amount,Type\nA1,@,5.00,D\nA2,Rent,6.00,W\n");
  ASSERT_TRUE(confirm_profile(profiles, text, {.outgoing_cells = {"Type=W"}}));
  ASSERT_TRUE(confirm_profile(profiles, text + "A3,Fee,1.00,Debit\n"));
  EXPECT_THAT(profiles.at(0).outgoing_values.at(3), ElementsAre("debit", "w"));
}

TEST(CsvExportTest, HoldsBackANewLabel) {
  const std::string sample = "id,text,amount\nA1,Ref: @,5.00\n";
  for (const std::string label : {"PENDING: ", "Vorgemerkt:", "[On hold] ", "*Hold* "}) {
    EXPECT_THAT(
        read_later_rows(sample, fmt::format("{}A2,{}@,6.00\nA3,10:15 @,7.00\n", sample, label)),
        ElementsAre("2 A1 500", HasSubstr("label"), "4 A3 700"));
  }
  EXPECT_THAT(read_rows(sample + "A2,Pending: @,6.00\n"),
              ElementsAre("2 A1 500", HasSubstr("label")));
}

TEST(CsvExportTest, UnmarkedReturnHoldsBackItsTransfer) {
  const auto read_pair = [](std::string_view first, std::string_view second) {
    return read_rows(fmt::format("Date,id,text,amount\n2027-01-04,A1,@,{}\n2027-01-05,A2,@,{}\n",
                                 first, second));
  };
  const auto is_named = HasSubstr("counts as outgoing");
  EXPECT_THAT(read_pair("50.00", "-50.00"), ElementsAre(HasSubstr("back in row 3"), is_named));
  EXPECT_THAT(read_pair("50.00", "-53.00"), ElementsAre(HasSubstr("back in row 3"), is_named));
  EXPECT_THAT(read_pair("50.00", "-20.00"), ElementsAre("2 A1 5000", is_named));
  EXPECT_THAT(read_pair("-50.00", "50.00"), ElementsAre(is_named, HasSubstr("transfer in row 2")));
}

TEST(CsvExportTest, ReturnIsFoundBesideABalanceColumn) {
  EXPECT_THAT(read_rows("Date,text,Balance,Paid out,Paid in\n2027-01-04,@,57.00,,50.00\n"
                        "2027-01-05,@,7.00,50.00,\n"),
              ElementsAre(HasSubstr("back in row 3"), HasSubstr("counts as outgoing")));
}

TEST(CsvExportTest, ProfileRemembersTheOrderOfDayAndMonth) {
  std::vector<CsvProfile> profiles;
  const std::string header = "Date,id,text,amount\n";
  ASSERT_TRUE(confirm_profile(profiles, insert_code(header + "01/13/2026,A1,@,5.00\n")));
  const auto file = read_csv(profiles, insert_code(header + "02/03/2027,A2,@,5.00\n"));
  EXPECT_EQ(file.value().rows.at(0).booking_date, make_date(2027, 2, 3));
}

}  // namespace
}  // namespace larkspur::bank_import
