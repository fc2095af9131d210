#include "apps/ledger/bank_export.hpp"

#include <gmock/gmock.h>

#include <regex>

#include "apps/ledger/csv_table.hpp"
#include "protocol/payment_code.hpp"
#include "testing/support/known_bug.hpp"

namespace larkspur::ledger_app {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Returns one line per row or error. "@" in `text` stands for a payment code.
std::vector<std::string> describe_rows(const std::string& text,
                                       const BankExportFormat& format = {}) {
  const std::string code = format_payment_code({{{1}}}).insert(8, " ");
  const auto rows =
      parse_bank_export(std::regex_replace(text, std::regex("@"), code), format, {"EUR", 100});
  if (!rows) return {rows.error().message};
  std::vector<std::string> lines;
  for (const auto& [number, deposit] : rows->rows) {
    lines.push_back(deposit
                        ? fmt::format("{} {} {}", number, deposit->reference(), deposit->amount())
                        : deposit.error().message);
  }
  return lines;
}

TEST(BankExportTest, ReadsIncomingTransfersOfGermanExport) {
  EXPECT_THAT(describe_rows("Konto;DE02\r\n\r\nName;Verwendungszweck;Referenz;Betrag (EUR)\r\n"
                            "M\xfcller;\"Dorf; @\r\ndanke\";A1;\"1.234,50\"\r\n"
                            "Miete;@;A2;-300,00\r\nLee;@;A3;50\r\nSumme;;;984,50\r\n"),
              ElementsAre("4 A1 123450", "6 A3 5000"));
}

TEST(BankExportTest, SkipsDebitWithPositiveAmount) {
  EXPECT_THAT(describe_rows("id,text,Debit/credit,amount\nA1,@,Debit,5.00\nA2,@,Credit,6.00\n"),
              ElementsAre("3 A2 600"));
  EXPECT_THAT(describe_rows("id,text,Paid out,Paid in\nA1,@,5.00,\nA2,@,,6.00\nA3,@,,\n"),
              ElementsAre("3 A2 600", HasSubstr("amount ''")));
}

TEST(BankExportTest, AsksWhatWholeNumbersCount) {
  const std::string text = "account,amount,reference\n@,50,A1\n";
  EXPECT_THAT(describe_rows(text), ElementsAre(HasSubstr("--amounts-in")));
  EXPECT_THAT(describe_rows(text, {.bare_number = BareNumber::kUnits}), ElementsAre("2 A1 50"));
}

TEST(BankExportTest, NamesCauseOfEachRowThatItCannotCredit) {
  EXPECT_THAT(
      describe_rows(
          "id,text,amount,currency\nA1,gift,5.00,EUR\nA2,@,5.00,USD\n"
          "A3,@,1.500,EUR\na3,@,5.00,EUR\n2.02E+15,@,5.00,EUR\n@,,5.00,EUR\nA4,@,5,00,EUR\n"),
      ElementsAre(HasSubstr("no valid payment code"), HasSubstr("currency USD"),
                  HasSubstr("ambiguous"), HasSubstr("same reference as row 4"),
                  HasSubstr("rounded"), HasSubstr("--reference-column"), HasSubstr("more cells")));
  EXPECT_THAT(describe_rows("id,text,amount\nA1,\"@,5.00\nA2,@,6.00\n"),
              ElementsAre(HasSubstr("not closed")));
}

TEST(BankExportTest, CreditsOnlyCompletedTransfers) {
  EXPECT_THAT(describe_rows("id,text,amount,Status\nA1,@,5.00,Declined\nA2,@,6.00,PENDING\n"
                            "A3,@,7.00,Completed\n"),
              ElementsAre(HasSubstr("'Declined'"), HasSubstr("'PENDING'"), "4 A3 700"));
}

TEST(BankExportTest, RefusesAnotherCurrencyInHeader) {
  EXPECT_THAT(describe_rows("id,text,Amount (USD)\nA1,@,5.00\n"), ElementsAre(HasSubstr("USD")));
  EXPECT_THAT(describe_rows("id,text,Amount [£]\nA1,@,5.00\n"), ElementsAre(HasSubstr("£")));
  EXPECT_THAT(describe_rows("id,text,Amount (€)\nA1,@,5.00\n"), ElementsAre("2 A1 500"));
}

TEST(BankExportTest, RefusesReferenceThatLaterTransfersRepeat) {
  EXPECT_THAT(describe_rows("reference,text,amount\nNOTPROVIDED,@,5.00\n"
                            "Monthly storage fee,@,5.00\n"),
              ElementsAre(HasSubstr("--reference-column"), HasSubstr("--reference-column")));
}

TEST(BankExportTest, SepaTagIsNoRoundedNumber) {
  EXPECT_THAT(describe_rows("id,text,amount\nA1 ABWE+Lee,@,5.00\n"),
              ElementsAre("2 A1 ABWE+Lee 500"));
}

TEST(BankExportTest, HoldsBackUnknownMarkInAnyColumnUntilItIsAccepted) {
  for (const std::string mark :
       {"Tapahtumalaji=Otto", "Valuta=SEK", "Info=Umsatz vorgemerkt", "Type=D",
        "Type=Transfer sent", "Type=Payment", "Status=not completed", "Ccy=752", "Details=DEBIT",
        "Debit/Credit=1", "X=$", "X=-"}) {
    const size_t index = mark.find('=');
    const std::string text = fmt::format("id,text,amount,{}\nA1,@,5.00,{}\n", mark.substr(0, index),
                                         mark.substr(index + 1));
    EXPECT_THAT(describe_rows(text), ElementsAre(HasSubstr("--accept '" + mark + "'")));
    EXPECT_THAT(describe_rows(text, {.accepted_cells = {mark + "x"}}),
                ElementsAre(HasSubstr("--accept")));
    EXPECT_THAT(describe_rows(text, {.accepted_cells = {mark}}), ElementsAre("2 A1 500"));
  }
}

TEST(BankExportTest, NeutralTypeIsInDoubtBesideIncomingOnes) {
  EXPECT_THAT(describe_rows("id,text,amount,type\nA1,@,5.00,Transfer\n"), ElementsAre("2 A1 500"));
  EXPECT_THAT(describe_rows("id,text,amount,type\nA1,@,5.00,Transfer\nA2,@,6.00,Deposit\n"),
              ElementsAre(HasSubstr("outgoing"), "3 A2 600"));
}

TEST(BankExportTest, OrdinaryExportsNeedNoOption) {
  EXPECT_THAT(
      describe_rows(
          "Auftragskonto;Buchungstag;Buchungstext;Verwendungszweck;Referenz;"
          "Beguenstigter/Zahlungspflichtiger;BIC (SWIFT-Code);Betrag;W\xe4hrung;Info\n"
          "DE02;08.01.27;GUTSCHR. UEBERWEISUNG;@;A1;M\xfcller;BYLADEMM;5,00;EUR;Umsatz gebucht\n"),
      ElementsAre("2 A1 500"));
  EXPECT_THAT(
      describe_rows(
          "Date,TimeZone,Name,Type,Status,Currency,Amount,Transaction ID,Note,Balance Impact\n"
          "1/8/2027,CET,Lee,General Payment,Completed,EUR,5.00,A1,@,Credit\n"
          "1/8/2027,CET,Kim,Express Checkout,Completed,EUR,-5.00,A2,@,Debit\n"),
      ElementsAre("2 A1 500"));
}

TEST(BankExportTest, RefusesAnotherCurrencyAnywhereAboveTheRows) {
  EXPECT_THAT(describe_rows("Currency;USD\nid;text;amount\nA1;@;5.00\n"),
              ElementsAre(HasSubstr("USD")));
  EXPECT_THAT(describe_rows("id,text,Amount (\xa3)\nA1,@,5.00\n"), ElementsAre(HasSubstr("£")));
  EXPECT_THAT(describe_rows("id,text,amount,Balance CHF\nA1,@,5.00,9\n"),
              ElementsAre(HasSubstr("CHF")));
  EXPECT_THAT(describe_rows("id,text,amount_usd\nA1,@,5.00\n", {.amount_column = "amount_usd"}),
              ElementsAre(HasSubstr("another currency")));
}

TEST(BankExportTest, NameIsNoCurrencyAndTotalIsNoHeading) {
  EXPECT_THAT(describe_rows("Account holder,Ron Weber\nPending amount,0.00\n"
                            "id,text,amount,Pending\nA1,@,5.00,false\n"),
              ElementsAre("4 A1 500"));
}

TEST(BankExportTest, UnknownTypeOfUnsettledTransferIsHeldBack) {
  const auto rows =
      describe_rows("id,text,amount,Debit/Credit,Type\nA1,@,5.00,Credit,Katevaraus\n");
  ASSERT_EQ(rows.size(), 1);
  EXPECT_THAT(rows[0], HasSubstr("--accept 'Type=Katevaraus'"));
}

TEST(BankExportTest, OrdinaryTypeOrCompletedStatusNeedsNoOption) {
  for (const char* cells : {"FPI,", "SEPA Credit Transfer,", "Echtzeitüberweisung,", "ACH_CREDIT,",
                            "Dauerauftragsgutschr,", "166,", "Tilisiirto,Booked"}) {
    EXPECT_THAT(describe_rows(fmt::format("id,text,amount,Type,Status\nA1,@,+5.00,{}\n", cells)),
                ElementsAre("2 A1 500"));
  }
}

TEST(BankExportTest, RowsBelowUnknownHeadingAreHeldBack) {
  EXPECT_THAT(describe_rows("Film Bank\nid,text,amount\nOpening balance,,\nTransfers,,\n"
                            "Deposits,,\nA1,@,5.00\n,thank you,\nA2,@,6.00\nKatevaraukset,,\n"
                            "A3,@,7.00\nBooked,,\nA4,@,8.00\n"),
              ElementsAre("6 A1 500", "8 A2 600", HasSubstr("heading in row 9"), "12 A4 800"));
}

TEST(BankExportTest, DateIsNoUnknownHeading) {
  EXPECT_THAT(describe_rows("date,id,text,amount\n5 January 2027,,,\n5.1.27,A1,@,5.00\n"),
              ElementsAre("3 A1 500"));
}

TEST(BankExportTest, HeadingWithTotalHoldsRowsBack) {
  for (const char* heading :
       {"In progress,Total: 5.00", "In progress,not included in balance", "In progress,5.00",
        "In progress (total 5.00),", "Not included in balance,", "Pending,5.00", "Pending,-"}) {
    EXPECT_THAT(describe_rows(fmt::format("id,text,amount\n{},\nA1,@,5.00\n", heading)),
                testing::Contains(HasSubstr("heading in row 2")))
        << heading;
  }
}

TEST(BankExportTest, PageNumberWeekdayOrTotalHoldsNoRowBack) {
  for (const char* note :
       {"Page 1 of 2,", "Seite 1 von 2,", "Monday 4 January 2027,", "Mo 04.01.2027,",
        "Balance brought forward,", "Opening balance (EUR),9.00", "Alter Kontostand,",
        "4.1.2027,Closing balance", "Pending amount,0.00"}) {
    EXPECT_THAT(describe_rows(fmt::format("date,text,id,amount\n{},,\n4.1.27,@,A1,5.00\n", note)),
                ElementsAre("3 A1 500"))
        << note;
  }
}

TEST(BankExportTest, StatusInAnyCellOrWithExplanationHoldsRowsBack) {
  for (const char* heading :
       {"Pending - not yet booked,,", "Pending (not included in balance),,",
        "Vorgemerkte Umsätze (nicht im Saldo enthalten),,",
        "Pending transactions for account no. 1234,,", "Not yet booked,Total,7.00",
        "In progress,Total,7.00", "Pending transactions (1),Total,7.00",
        "Pending transactions (1),,7.00", "08.01.2027,Pending total,7.00",
        "Incoming transfers,Pending,", "Total,Pending,7.00", "Today,In progress,",
        "Pending,,-7.00"}) {
    EXPECT_THAT(describe_rows(fmt::format("id,text,amount\n{}\nA1,@,5.00\n", heading)).back(),
                HasSubstr("heading in row 2"))
        << heading;
  }
  for (const char* first : {"Status,Pending", "Pending transactions,7.00"}) {
    for (const char* second : {"Yesterday,Booked", "Transactions"}) {
      EXPECT_THAT(describe_rows(
                      fmt::format("{}\nid,text,amount\nB1,@,7.00\n{}\nid,text,amount\nA1,@,5.00\n",
                                  first, second))
                      .front(),
                  HasSubstr("heading in row 1"))
          << first << ", " << second;
    }
  }
}

TEST(BankExportTest, TextOfTransferIsNoHeading) {
  const auto describe_last_row = [](const char* heading, const std::string& row) {
    return describe_rows(
               fmt::format("Date,Description,ID,Paid out,Paid in\n{},,,,\n{}\n8/1/27,@,B1,,7.00\n",
                           heading, row))
        .back();
  };
  for (const char* text : {"Rent paid", "Book shop", "Refund to Lee", "Hosting USD 12.00"}) {
    for (const char* cells : {"C1,3.00,", ",3.00,", ",,3.00"}) {
      const std::string row = fmt::format("07/01/2027,{},{}", text, cells);
      EXPECT_THAT(describe_last_row("Pending", row), HasSubstr("heading in row 2")) << row;
      EXPECT_EQ(describe_last_row("Transactions", row), "4 B1 700") << row;
    }
  }
}

TEST(BankExportTest, NameNegatedStatusOrBalanceHoldsNoRowBack) {
  EXPECT_THAT(describe_rows(
                  "DE02120300000000202051,Return Films\nid,text,amount\nNo pending transactions,,\n"
                  "Opening ledger balance,,9.00\nBalance excluding pending items,,9.00\nRefund to "
                  "Lee,,-3.00\nA1,@,5.00\n"),
              ElementsAre("7 A1 500"));
}

TEST(BankExportTest, OnlyDateColumnsDateRow) {
  const auto get_time = [](const char* cells) {
    const std::string text = fmt::format("Date,Value date,Memo,text,id,amount\n{},{},A1,5.00\n",
                                         cells, format_payment_code({{{1}}}));
    return parse_bank_export(text, {}, {"EUR", 100})
        .value()
        .rows.at(0)
        .deposit.value()
        .min_unix_time_s();
  };
  constexpr int64_t kExpectedTime = 1'799'366'400;  // 8 January 2027.
  EXPECT_EQ(get_time("2027-01-08,09.01.27,20-11-45"), kExpectedTime);
  for (const char* cells :
       {"08 Jan 2027,,20-11-45", "20270108,,09.03.2027 shoot", "08 Jan 2027,2027-03-09,"})
    EXPECT_EQ(get_time(cells), 0) << cells;
  EXPECT_LT(get_time("26-12-30,,"), kExpectedTime);
}

TEST(BankExportTest, UnknownTitleOfUnsettledTransfersHoldsThemBack) {
  const auto rows = describe_rows("Katevaraukset\nid,text,amount\nA1,@,5.00\n");
  ASSERT_EQ(rows.size(), 1);
  EXPECT_THAT(rows[0], HasSubstr("heading"));
}

TEST(BankExportTest, OrdinaryOrAcceptedTitleHoldsNoRowBack) {
  const std::string rows = "\nid,text,amount\nA1,@,5.00\n";
  for (const char* title :
       {"Film Bank", "Umsatzanzeige", "Statement of Film Collective", "Owner,Anna Berg",
        "Owner: Anna Berg", "DE02120300000000202051", "January 2027"})
    EXPECT_THAT(describe_rows(title + rows), ElementsAre("3 A1 500")) << title;
  EXPECT_THAT(describe_rows("Nordea" + rows), ElementsAre(HasSubstr("--accept")));
  EXPECT_THAT(describe_rows("Nordea" + rows, {.accepted_cells = {"nordea"}}),
              ElementsAre("3 A1 500"));
  EXPECT_THAT(describe_rows("Nordea\nid,text,amount,Status\nA1,@,5.00,Booked\n"),
              ElementsAre("3 A1 500"));
}

struct LineCases {
  std::string layout;  // An export whose last transfer is B1. "{}" stands for each of `lines`.
  bool is_held_back;
  std::vector<std::string> lines;
};

std::vector<LineCases> list_line_cases() {
  const std::vector<std::string> transfers = {"07/01/2027,Rent paid,C1,3.00,",
                                              "07/01/2027,Interest paid,,3.00,",
                                              "07/01/2027,Book shop,,3.00,",
                                              "07/01/2027,Invoice 12 settled,,,3.00",
                                              "07/01/2027,Refund to Lee,C1,3.00,",
                                              "07/01/2027,Tax return fee,,3.00,",
                                              "07/01/2027,Return ticket Berlin,,3.00,",
                                              "07/01/2027,Hosting USD 12.00,,3.00,",
                                              "07/01/2027,Refund of balance to Lee,,3.00,",
                                              "07/01/2027,Pending: Corner Shop,,3.00,",
                                              "07/01/2027,Scheduled payment,C1,3.00,"};
  return {
      // Titles that may be headings.
      {.layout = "{}\nDate,Description,Transaction ID,Amount\n2027-01-08,@,B1,7.00\n",
       .is_held_back = true,
       .lines = {"Pending",
                 "Pending transactions",
                 "Status,Pending",
                 "Katevaraukset",
                 "Katevaraukset 8.1.2027",
                 "Nordea",
                 "Pending transactions (not included in the balance)",
                 "Vorgemerkte Umsätze (nicht im Saldo enthalten)",
                 "Pending transactions are not included in the balance",
                 "Pending transactions are not final",
                 "Pending items are not included in available funds",
                 "Booked: no",
                 "Pending\nPosted date,01/01/2027",
                 "Pending transactions,1",
                 "Pending transactions,7.00",
                 "Pending total,7.00\n",
                 "Balance,9.00\nPending,7.00",
                 "Pending\nGenerated on 8 Jan 2027",
                 "Transactions including pending",
                 "Booked and pending transactions",
                 "Transactions in progress",
                 "Opérations en attente",
                 "Movimientos pendientes",
                 "Offene Buchungen"}},
      // Ordinary titles, with totals below the rows.
      {.layout = "{}\nDate,Description,Transaction "
                 "ID,Amount\n2027-01-08,@,B1,7.00\nTotal,,,7.00\nPending total,,,3.00\n",
       .is_held_back = false,
       .lines = {"From 01/01/2027 to 31/01/2027",
                 "01.01.2027 bis 31.01.2027",
                 "Du 01/01/2027 au 31/01/2027",
                 "Generated on 8 Jan 2027",
                 "Exported 2027-01-08",
                 "Erstellt am 08.01.2027",
                 "All amounts in EUR",
                 "EUR",
                 "IBAN DE89 3704 0044 0532 0130 00",
                 "Buchungen",
                 "Movimientos",
                 "Liste des opérations",
                 "Posted transactions",
                 "Film Bank",
                 "Owner: Anna Berg",
                 "DE02120300000000202051,Return Films",
                 "Kontoinhaber,Anna Rückert",
                 "Account name,Reverse Angle Film Cooperative",
                 "Pending amount,0.00",
                 "Pending transactions are not included",
                 "Pending items are not shown in this export.",
                 "Vorgemerkte oder nicht gebuchte Posten sind nicht Bestandteil der Liste.",
                 "Saldo,9.00,EUR\n\nNur gebuchte Umsätze. Vorgemerkte werden nicht aufgenommen.\n",
                 "Kontostand,9.00\nSumme vorgemerkter Umsätze,-3.00\n",
                 "Beginning balance as of 01/01/2027,,2.00\nTotal credits,,7.00"}},
      // Headings between the rows.
      {.layout = "Date,Description,Transaction ID,Amount\n{}\n2027-01-08,@,B1,7.00\n",
       .is_held_back = true,
       .lines = {"2027-01-08,Pending,,50.00", "Pending,2027-01-08,,50.00",
                 "Pending transactions as of,08/01/2027,,50.00", "Pending,1,,50.00",
                 "Pending transactions,,1,50.00", "Pending,2027-01-08,10:30,",
                 "Pending,01-Jan-2027,08-Jan-2027,", "Pending transactions,as of 2027-01-06,,",
                 "Not yet booked,,,", "Noch nicht gebuchte Umsätze,,,",
                 "2027-01-08,Pending card payments,,-50.00",
                 "2027-01-08,Pending at other institutions,,50.00",
                 "Katevaraukset,2027-01-08,10:30,", "2027-01-08,Katevaraukset,Total,7.00",
                 "Returned payments,,,", "Returned payments,8.1.2027,Total,7.00",
                 "Pending,,,\n8.1.2027,Paid,12,", ",Pending,,"}},
      {.layout = "id,text,amount\nA1,@,5.00\n{}\nB1,@,7.00\n",
       .is_held_back = true,
       .lines = {"Pending - not yet booked,,",
                 "Pending (not included in balance),,",
                 "Vorgemerkte Umsätze (nicht im Saldo enthalten),,",
                 "Pending transactions for account no. 1234,,",
                 "Not yet booked,Total,7.00",
                 "In progress,Total,7.00",
                 "Pending transactions (1),Total,7.00",
                 "08.01.2027,Pending total,7.00",
                 "Incoming transfers,Pending,",
                 "Total,Pending,7.00",
                 "Today,In progress,",
                 "Today,Pending,",
                 "Page 2 of 2,Pending transactions,",
                 "Katevaraukset (1),,",
                 "In progress as of 2027-01-08,,",
                 "In progress,Total: 7.00,",
                 "Katevaraukset,Total,7.00",
                 "Katevaraukset,7.00,",
                 "Katevaraukset (total 7.00),,",
                 "Katevaraukset,not included in balance,",
                 "Pending,Total,7.00\nBooked,Total,5.00"}},
      // Ordinary lines between the rows.
      {.layout = "Date,Description,Transaction ID,Amount\n{}\n2027-01-08,@,B1,7.00\n",
       .is_held_back = false,
       .lines = {"2027-01-01,Brought forward,,", "2027-01-04,Refund TotalEnergies,,20.00",
                 "04JAN2027,Refund,,-20.00", "2027-01-04T10:00:00.123456Z,Refund,,-20.00",
                 "Page 1 of 2,,,", "Monday 4 January 2027,,,", "No pending transactions,,,",
                 "Pending,,,\nBooked,01-Jan-2027,08-Jan-2027,"}},
      // The first of several sections.
      {.layout = "{}\nid,text,amount\nB1,@,7.00\nYesterday,Booked\nid,text,amount\n",
       .is_held_back = true,
       .lines = {"Status,Pending", "Pending transactions,7.00", "Katevaraukset\n"}},
      // A transfer neither starts nor ends a section.
      {.layout = "Date,Description,ID,Paid out,Paid in\n{}\n8/1/27,@,B1,,7.00\n",
       .is_held_back = false,
       .lines = transfers},
      {.layout = "Date,Description,ID,Paid out,Paid in\nPending,,,,\n{}\n8/1/27,@,B1,,7.00\n",
       .is_held_back = true,
       .lines = transfers},
      {.layout = "Date,Status,Text,ID,Paid out,Paid in\n{}\n8/1/27,Posted,@,B1,,7.00\n",
       .is_held_back = false,
       .lines = {"7/1/27,Pending,Rent,C1,3.00,", "7/1/27,Pending,Transfer,,3.00,",
                 "7/1/27,Pending,Gift,,,3.00"}},
  };
}

TEST(BankExportTest, ClassifiesLinesThatAreNoDeposits) {
  const std::regex advice("heading in row .* --accept '(.+)'");
  for (const auto& [layout, is_held_back, lines] : list_line_cases()) {
    for (const std::string& line : lines) {
      const std::string text = fmt::format(fmt::runtime(layout), line);
      const std::string outcome = describe_rows(text).back();
      EXPECT_THAT(outcome, HasSubstr(is_held_back ? "heading in row" : "B1 700")) << text;
      if (!is_held_back) continue;
      std::smatch match;
      std::regex_search(outcome, match, advice);
      EXPECT_THAT(describe_rows(text, {.accepted_cells = {match.str(1)}}).back(),
                  testing::EndsWith("B1 700"))
          << text;
    }
  }
}

TEST(BankExportTest, AcceptedHeadingMatchesOtherDatesButNoOtherWords) {
  const BankExportFormat format{.accepted_cells = {"Tulostettu 8 Jan 2027"}};
  const std::string rows = "\nid,text,amount\nA1,@,5.00\n";
  EXPECT_THAT(describe_rows("Tulostettu 9 Feb 2027" + rows, format), ElementsAre("3 A1 500"));
  for (const char* title : {"Tulostettu 9 Feb 2027 katevaraukset", "Tulostettu 9 Feb 2027,Pending"})
    EXPECT_THAT(describe_rows(title + rows, format), ElementsAre(HasSubstr("heading in row 1")))
        << title;
}

// Returns whether a transfer below `lines` is credited. "#" in `lines` stands for the header.
bool is_credited_below(const std::string& lines) {
  const std::string text =
      std::regex_replace(lines, std::regex("#"), "Date,Description,Transaction ID,Amount");
  const std::string outcome = describe_rows(text + "\n2027-01-08,@,B1,7.00\n").back();
  EXPECT_THAT(outcome, testing::AnyOf(HasSubstr("B1 700"), HasSubstr("heading in row")));
  return outcome.ends_with("B1 700");
}

TEST(BankExportTest, UnknownHeadingBesideAmountOrInLaterColumnHoldsRowsBack) {
  for (const char* lines : {"#\nKatevaraukset,,,7.00", "#\n,Katevaraukset,,",
                            "#\n2027-01-07,@,A1,5.00\n\n,Katevaraukset,,"}) {
    EXPECT_FALSE(is_credited_below(lines)) << lines;
  }
}

TEST(BankExportTest, OutgoingHeadingHoldsRowsBack) {
  for (const char* lines : {"#\nOutgoing transfers", "#\nDebits", "#\nMoney out", "#\nPaid out",
                            "Debits\n#", "#\nDebits\nBooked", "#\nDebits in EUR",
                            "#\nPayments not received", "#\nFunds not available"}) {
    EXPECT_FALSE(is_credited_below(lines)) << lines;
  }
}

TEST(BankExportTest, PendingHeadingWithNegativeTotalOrInFilterHoldsRowsBack) {
  for (const char* lines : {"#\nNot yet booked,,,-12.00", "#\nAwaiting settlement,,,-12.00",
                            "Filter,Pending only\n#", "Transaction status,Not yet booked\n#"}) {
    EXPECT_FALSE(is_credited_below(lines)) << lines;
  }
}

TEST(BankExportTest, OnlyCompletedHeadingEndsPendingSection) {
  for (const char* lines :
       {"#\nPending\nPaid in", "#\nPending\nCredits",
        "#\nPending\n2027-01-08,Shop,C1,-3.00\n,Card payment successful,,",
        "Pending\nCleared funds: 1234.00\n#", "Pending\nBooked until,2027-01-07\n#",
        "Pending only. Booked transactions are not included.\n#",
        "Pending transactions (fees are not included)\n#"}) {
    EXPECT_FALSE(is_credited_below(lines)) << lines;
  }
}

TEST(BankExportTest, SummaryNoticeOrIncomingHeadingHoldsNoRowBack) {
  for (const char* lines :
       {"#\nDebits\n2027-01-07,Rent,C1,-3.00\nCredits", "#\nPaid out\nPaid in",
        "Money in and out\n#", "Money in,7.00\nMoney out,3.00\n#", "Debits: 3\n#",
        "#\nTotal debits,,,3.00", "#\n2027-01-07,Direct debit,,-3.00\n,Direct debit,,",
        "#\nAnfangssaldo,,,9.00", "#\nPending\n,Booked,,",
        "Transactions pending are not included in this report.\n#"}) {
    EXPECT_TRUE(is_credited_below(lines)) << lines;
  }
}

TEST(BankExportTest, AmbiguousHeadingWithDateAndAmountHoldsRowsBack) {
  EXPECT_KNOWN_BUG(!is_credited_below("#\n2027-01-08,Katevaraukset,,7.00"));
}

TEST(BankExportTest, AmbiguousHeadingWithNegativeAmountHoldsRowsBack) {
  EXPECT_KNOWN_BUG(!is_credited_below("#\nKatevaraukset,,,-7.00"));
}

TEST(BankExportTest, AmbiguousHeadingBelowDescriptionHoldsRowsBack) {
  EXPECT_KNOWN_BUG(!is_credited_below("#\n2027-01-07,@,A1,5.00\n,Katevaraukset,,"));
}

TEST(BankExportTest, AmbiguousHeadingAmongTitlesHoldsRowsBack) {
  EXPECT_KNOWN_BUG(!is_credited_below("Katevaraukset\nOwner,Anna Berg\n\n#"));
}

TEST(BankExportTest, AmbiguousHeadingWithZeroTotalHoldsRowsBack) {
  EXPECT_KNOWN_BUG(!is_credited_below("#\nPending,,,0.00\n2027-01-08,Shop,C1,-7.00"));
}

TEST(BankExportTest, AmbiguousHeadingOfReturnsHoldsRowsBack) {
  EXPECT_KNOWN_BUG(!is_credited_below("#\n2027-01-08,Returned payments,,7.00"));
}

TEST(BankExportTest, StatusWordInAccountNameHoldsNoRowBack) {
  EXPECT_KNOWN_BUG(is_credited_below("Account: Work in Progress Films\n\n#"));
}

TEST(BankExportTest, StatusWordInTransferWithoutIdHoldsNoRowBack) {
  EXPECT_KNOWN_BUG(is_credited_below("#\n2027-01-07,Offene Rechnung 17,,20.00"));
}

// "Tila" means status, and this bank's code for a pending transfer is 2.
TEST(BankExportTest, NumericCodeOfUnsettledTransferHoldsItBack) {
  const auto rows = describe_rows("id,text,amount,Tila\nA1,@,5.00,2\n");
  ASSERT_EQ(rows.size(), 1);
  EXPECT_KNOWN_BUG(rows[0].contains("--accept"));
}

TEST(BankExportTest, AccountsForEveryRow) {
  const auto result = parse_bank_export(
      "date,id,text,amount\n2027-01-02,A1,rent,-5.00\n2027-01-03,,RF9001,5.00\n"
      "2027-01-04,A3,gift,\"5,-\"\n2027-01-31,,Closing balance,5.00\n",
      {}, {"EUR", 100});
  ASSERT_TRUE(result);
  EXPECT_THAT(result->outgoing_row_numbers, ElementsAre(2));
  EXPECT_THAT(result->rows, ElementsAre(testing::Field(&BankRow::number, 3),
                                        testing::Field(&BankRow::number, 4)));
  EXPECT_THAT(result->note_row_numbers, ElementsAre(5));
}

TEST(BankExportTest, RefusesRowsThatTheHeaderDoesNotDescribe) {
  EXPECT_THAT(describe_rows("id;text;amount\nA1;\"Dune @;5.00\nA2;@ Dune\";7.00\n"),
              ElementsAre(HasSubstr("row 2: a quotation mark joins")));
  EXPECT_THAT(
      describe_rows("id,text,amount,balance\nA1,@,5.00,9\nid,text,balance,amount\nA2,@,900,5\n"),
      ElementsAre(HasSubstr("row 3 is a header")));
  EXPECT_THAT(describe_rows("A1,@,5.00\nid,text,amount\nA2,@,6.00\n"),
              ElementsAre(HasSubstr("above the header"), "3 A2 600"));
}

TEST(BankExportTest, DecimalPlacesDoNotTurnUnitsIntoCurrency) {
  EXPECT_THAT(describe_rows("account,amount,reference\n@,5000.00,A1\n@,EUR 5.00,A2\n",
                            {.bare_number = BareNumber::kUnits}),
              ElementsAre(HasSubstr("whole number of units"), "3 A2 500"));
}

TEST(BankExportTest, TextCellHasNoFormulaUnderAnyDelimiter) {
  EXPECT_EQ(format_text_cell("a;=1;b| +2\t\"@c"), "\"a;'=1;b|' +2\t'\"\"@c\"");
}

}  // namespace
}  // namespace larkspur::ledger_app
