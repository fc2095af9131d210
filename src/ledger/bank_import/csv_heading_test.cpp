// Lines of a CSV export that are no transfers. "#" stands for the header.

#include <gmock/gmock.h>

#include "ledger/bank_import/test_files.hpp"

namespace larkspur::bank_import {
namespace {

using testing::HasSubstr;

class CsvHeadingTest : public testing::Test {
 protected:
  std::string format_export(const std::string& lines) const {
    return insert_code(std::regex_replace(lines, std::regex("#"), header) + "\n" + last_row);
  }

  void save_profile(const std::string& lines, const ProfileOptions& options = {}) {
    ASSERT_TRUE(confirm_profile(profiles, format_export(lines), options)) << lines;
  }

  bool is_credited_below(const std::string& lines) const {
    const std::string outcome = describe_rows(read_csv(profiles, format_export(lines))).back();
    EXPECT_THAT(outcome, testing::AnyOf(HasSubstr("B1 700"), HasSubstr("heading in row"))) << lines;
    return outcome.ends_with("B1 700");
  }

  std::string header = "Date,Description,Transaction ID,Amount";
  std::string last_row = "2027-01-08,@,B1,7.00\n";
  std::vector<CsvProfile> profiles;
};

TEST_F(CsvHeadingTest, NewTitleHoldsRowsBack) {
  save_profile("Film Bank\nOwner,Anna Berg\n#");
  for (const std::string title : {"Pending",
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
                                  "Offene Buchungen",
                                  "Debits",
                                  "Filter,Pending only",
                                  "Transaction status,Not yet booked",
                                  "Pending\nCleared funds: 1234.00",
                                  "Pending\nBooked until,2027-01-07",
                                  "Pending only. Booked transactions are not included.",
                                  "Pending transactions (fees are not included)"}) {
    EXPECT_FALSE(is_credited_below(title + "\n#")) << title;
  }
}

TEST_F(CsvHeadingTest, ConfirmedTitleHoldsNoRowBack) {
  for (const std::string title :
       {"From 01/01/2027 to 31/01/2027",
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
        "Beginning balance as of 01/01/2027,,2.00\nTotal credits,,7.00",
        "Account: Work in Progress Films\n",
        "Money in and out",
        "Money in,7.00\nMoney out,3.00",
        "Debits: 3",
        "Nordea"}) {
    profiles.clear();
    save_profile(title + "\n#");
    EXPECT_TRUE(is_credited_below(title + "\n#")) << title;
    EXPECT_TRUE(is_credited_below(fmt::format("{0}\n#\n2027-01-07,@,A1,5.00\n{0}\n#", title)))
        << title;
  }
}

TEST_F(CsvHeadingTest, ConfirmedTitleMatchesOtherDatesButNoOtherWords) {
  save_profile("Tulostettu 8 Jan 2027\n#");
  EXPECT_TRUE(is_credited_below("Tulostettu 19 February 2027\n#"));
  EXPECT_FALSE(is_credited_below("Tulostettu 9 Feb 2027 katevaraukset\n#"));
  EXPECT_FALSE(is_credited_below("Tulostettu 9 Feb 2027,Pending\n#"));
}

TEST_F(CsvHeadingTest, HeadingBetweenRowsHoldsRowsBack) {
  save_profile("#");
  for (const std::string heading :
       {"2027-01-08,Pending,,50.00",
        "Pending,2027-01-08,,50.00",
        "Pending transactions as of,08/01/2027,,50.00",
        "Pending,1,,50.00",
        "Pending transactions,,1,50.00",
        "Pending,2027-01-08,10:30,",
        "Pending,01-Jan-2027,08-Jan-2027,",
        "Pending transactions,as of 2027-01-06,,",
        "Not yet booked,,,",
        "Noch nicht gebuchte Umsätze,,,",
        "2027-01-08,Pending card payments,,-50.00",
        "2027-01-08,Pending at other institutions,,50.00",
        "Katevaraukset,2027-01-08,10:30,",
        "2027-01-08,Katevaraukset,Total,7.00",
        "Returned payments,,,",
        "Returned payments,8.1.2027,Total,7.00",
        "Pending,,,\n8.1.2027,Paid,12,",
        ",Pending,,",
        "Katevaraukset,,,7.00",
        ",Katevaraukset,,",
        "Outgoing transfers",
        "Debits",
        "Money out",
        "Paid out",
        "Debits\nBooked",
        "Debits in EUR",
        "Payments not received",
        "Funds not available",
        "Not yet booked,,,-12.00",
        "Awaiting settlement,,,-12.00",
        "Pending\nPaid in",
        "Pending\nCredits",
        "Pending\n#",
        "Pending\n2027-01-08,Shop,C1,-3.00\n,Card payment successful,,"}) {
    EXPECT_FALSE(is_credited_below("#\n" + heading)) << heading;
  }
}

TEST_F(CsvHeadingTest, AmbiguousHeadingHoldsRowsBack) {
  save_profile("Owner,Anna Berg\n\n#");
  for (const char* lines :
       {"#\n2027-01-08,Katevaraukset,,7.00", "#\nKatevaraukset,,,-7.00",
        "#\n2027-01-07,@,A1,5.00\n,Katevaraukset,,", "Katevaraukset\nOwner,Anna Berg\n\n#",
        "#\nPending,,,0.00\n2027-01-08,Shop,C1,-7.00", "#\n2027-01-08,Returned payments,,7.00"}) {
    EXPECT_FALSE(is_credited_below(lines)) << lines;
  }
}

TEST_F(CsvHeadingTest, HeadingInExportWithoutDatesHoldsRowsBackEvenInTheConfirmedFile) {
  header = "id,text,amount";
  last_row = "B1,@,7.00\n";
  for (const std::string heading : {"Pending - not yet booked,,",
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
                                    "Pending,Total,7.00\nBooked,Total,5.00",
                                    "Pending,,-7.00",
                                    "Pending transactions (1),,7.00",
                                    "Pending,-",
                                    "Pending,5.00",
                                    "In progress,5.00",
                                    "In progress (total 5.00),",
                                    "In progress,not included in balance",
                                    "Not included in balance,"}) {
    save_profile("#\nA1,@,5.00\n" + heading);
    EXPECT_FALSE(is_credited_below("#\nA1,@,5.00\n" + heading)) << heading;
  }
}

TEST_F(CsvHeadingTest, HeadingOfFirstOrEmptySectionIsNotConfirmedAsTitle) {
  for (const char* sample :
       {"Pending\n#\n2027-01-07,@,A1,5.00\nBooked\n#", "Pending\nNone\nBooked\n#"}) {
    save_profile(sample);
    EXPECT_FALSE(is_credited_below("Pending\n#")) << sample;
    EXPECT_FALSE(is_credited_below("#\nPending")) << sample;
  }
}

TEST_F(CsvHeadingTest, PendingTransferStartsNoSection) {
  header = "Date,Status,Text,ID,Paid out,Paid in";
  last_row = "8/1/27,Posted,@,B1,,7.00\n";
  save_profile("#\n7/1/27,Posted,Fee,,3.00,", {.settled_cells = {"Status=Posted"}});
  for (const std::string row : {"7/1/27,Pending,Rent,C1,3.00,", "7/1/27,Pending,Transfer,,3.00,",
                                "7/1/27,Pending,Gift,,,3.00"}) {
    EXPECT_TRUE(is_credited_below("#\n" + row)) << row;
  }
}

TEST_F(CsvHeadingTest, NoteNeitherStartsNorEndsASection) {
  for (const std::string note :
       {"2027-01-01,Brought forward,,", "Page 1 of 2,,,", "No pending transactions,,,",
        "Opening balance (EUR),,,9.00", "Total debits,,,3.00", ",thank you,,", "Mo 04.01.2027"}) {
    save_profile("#", {.notes = {note}});
    EXPECT_TRUE(is_credited_below("#\n" + note)) << note;
    EXPECT_FALSE(is_credited_below("#\nPending\n" + note)) << note;
  }
  EXPECT_TRUE(is_credited_below("#\nMonday 4 January 2027,,,\nPage 11 of 12"));
}

TEST_F(CsvHeadingTest, OnlySettledHeadingEndsASection) {
  save_profile("#", {.settled_headings = {"Booked"}});
  for (const std::string heading : {"Booked,01-Jan-2027,08-Jan-2027,", ",BOOKED,,", "Booked\n#"}) {
    EXPECT_TRUE(is_credited_below("#\nPending\n" + heading)) << heading;
  }
  EXPECT_FALSE(is_credited_below("#\nBooked\nNot booked"));
}

TEST_F(CsvHeadingTest, TransferWithoutIdNeitherStartsNorEndsASectionIfTheProfileHasSuchRows) {
  header = "Date,Description,ID,Paid out,Paid in";
  last_row = "8/1/27,@,B1,,7.00\n";
  save_profile("#\n07/01/2027,Fee,,3.00,");
  for (const std::string row :
       {"07/01/2027,Rent paid,C1,3.00,", "07/01/2027,Interest paid,,3.00,",
        "07/01/2027,Book shop,,3.00,", "07/01/2027,Invoice 12 settled,,,3.00",
        "07/01/2027,Refund to Lee,C1,3.00,", "07/01/2027,Tax return fee,,3.00,",
        "07/01/2027,Return ticket Berlin,,3.00,", "07/01/2027,Hosting USD 12.00,,3.00,",
        "07/01/2027,Refund of balance to Lee,,3.00,", "07/01/2027,Pending: Corner Shop,,3.00,",
        "07/01/2027,Scheduled payment,C1,3.00,", "2027-01-07,Offene Rechnung 17,,,20.00",
        "04JAN2027,Refund,,,-20.00", "2027-01-04T10:00:00.123456Z,Refund,,,-20.00"}) {
    EXPECT_TRUE(is_credited_below("#\n" + row)) << row;
    EXPECT_FALSE(is_credited_below("#\nPending,,,,\n" + row)) << row;
  }
}

}  // namespace
}  // namespace larkspur::bank_import
