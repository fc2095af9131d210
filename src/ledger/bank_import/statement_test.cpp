#include "ledger/bank_import/statement.hpp"

#include <gmock/gmock.h>

#include "ledger/bank_import/test_files.hpp"

namespace larkspur::bank_import {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;
using testing::IsEmpty;

std::vector<std::string> read_rows(const std::string& text, const std::string& separator = " ") {
  return describe_rows(parse_statement_file(insert_code(text, separator), kEuro));
}

std::string replace_all(const std::string& text, const char* pattern, const char* replacement) {
  return std::regex_replace(text, std::regex(pattern), replacement);
}

std::string format_details(std::string_view elements) {
  return fmt::format("<TxDtls>{}<RmtInf><Ustrd>@</Ustrd></RmtInf></TxDtls>", elements);
}

std::vector<std::string> list_files_of_one_transfer() {
  return {format_camt({{}}), format_mt940(":61:2701040104CR5,00NTRFNONREF//A1\r\n:86:Film @", "5,"),
          format_ofx(format_ofx_transfer("A1"))};
}

TEST(StatementTest, ReadsEachFormatInEachEncoding) {
  for (const std::string& file : list_files_of_one_transfer()) {
    const std::string text = insert_code(file);
    std::string utf16 = "\xFF\xFE";
    for (const char byte : text) utf16 += {byte, '\0'};
    for (const std::string& bytes :
         {text, "\xEF\xBB\xBF" + text, utf16, replace_all(text, "Film", "M\xFCller & S\xF6hne"),
          replace_all(text, "\r?\n", "\r"), replace_all(text, "\r?\n", "\n"), "\n\n" + text}) {
      EXPECT_THAT(describe_rows(parse_statement_file(bytes, kEuro)), ElementsAre("1 A1 500"))
          << bytes;
    }
  }
}

TEST(StatementTest, FileThatIsCutOffCreditsNothing) {
  for (const std::string& file : list_files_of_one_transfer()) {
    const std::string text = insert_code(file);
    const size_t complete_size = text.contains('>') ? text.rfind('>') + 1 : text.rfind(',');
    for (size_t size = 0; size < complete_size; ++size) {
      EXPECT_FALSE(parse_statement_file(text.substr(0, size), kEuro)) << text.substr(0, size);
    }
  }
}

TEST(StatementTest, HoldsBackAnotherCurrency) {
  for (const std::string& file : list_files_of_one_transfer()) {
    EXPECT_THAT(read_rows(replace_all(file, "EUR", "HUF")), ElementsAre(HasSubstr("'HUF'")));
    EXPECT_THAT(describe_rows(parse_statement_file(file, {})),
                ElementsAre(HasSubstr("names a currency")));
  }
}

TEST(StatementTest, NamesWhatOtherFilesAre) {
  EXPECT_THAT(read_rows("id,text,amount\nA1,@,5.00\n"), ElementsAre(HasSubstr("--csv")));
  EXPECT_THAT(read_rows("PK\3\4"), ElementsAre(HasSubstr("ZIP")));
  EXPECT_THAT(read_rows("%PDF-1.7"), ElementsAre(HasSubstr("PDF")));
  EXPECT_THAT(read_rows("<Document><CstmrCdtTrfInitn/></Document>"),
              ElementsAre(HasSubstr("no statement")));
}

TEST(StatementTest, RefusesInputPastItsLimits) {
  const auto get_error = [](const std::string& text) {
    return parse_statement_file(text, kEuro).error().message;
  };
  EXPECT_THAT(get_error(std::string(kMaxFileSize + 1, ' ')), HasSubstr("exceeds"));
  for (const std::string& file : list_files_of_one_transfer()) {
    EXPECT_THAT(read_rows(file, std::string(kMaxRowSize, ' ')), ElementsAre(HasSubstr("exceeds")));
  }
  for (const std::string root : {"Document", "OFX"}) {
    std::string entries;
    for (size_t index = 0; index <= kMaxRowCount; ++index) {
      entries += root == "OFX" ? "<STMTTRN/>" : "<Ntry/>";
    }
    EXPECT_THAT(get_error(fmt::format("<{0}>{1}</{0}>", root, entries)),
                HasSubstr("more than 200000"));
    EXPECT_THAT(get_error("<" + root + ">" + std::string(5'000'000, '<')), HasSubstr("tags"));
  }
}

TEST(CamtTest, CreditsOnlyBookedEntriesOfAnyVersion) {
  EXPECT_THAT(
      read_rows(format_camt({{.status = "PDNG"},
                             {.id = "A2", .status = "<Cd>INFO</Cd>"},
                             {.id = "A3", .status = "<Prtry>HELD</Prtry>"},
                             {.id = "A4", .status = ""},
                             {.id = "A5", .status = "<Cd>BOOK</Cd>", .date = "2027-01-04+01:00"},
                             {.id = "A6", .direction = "DBIT", .details = ""}})),
      ElementsAre(HasSubstr("'PDNG'"), HasSubstr("'INFO'"), HasSubstr("'HELD'"),
                  HasSubstr("not BOOK"), "5 A5 500"));
}

TEST(CamtTest, ReadsPrefixesAndNotifications) {
  const std::string text = format_camt({{}});
  EXPECT_THAT(read_rows(replace_all(text, "(</?)([A-Z])", "$1ns2:$2")), ElementsAre("1 A1 500"));
  EXPECT_THAT(read_rows(replace_all(text, "Stmt>", "Ntfctn>")), ElementsAre("1 A1 500"));
}

TEST(CamtTest, FindsCodeInEachRemittanceElement) {
  EXPECT_THAT(read_rows(format_camt({{}}), "</Ustrd>\n<Ustrd>"), ElementsAre("1 A1 500"));
  for (const char* element :
       {"<RmtInf><Strd><CdtrRefInf><Ref>@</Ref></CdtrRefInf></Strd></RmtInf>",
        "<Refs><EndToEndId>@</EndToEndId></Refs>", "<AddtlTxInf><![CDATA[@]]></AddtlTxInf>"}) {
    EXPECT_THAT(read_rows(format_camt({{.details = fmt::format("<TxDtls>{}</TxDtls>", element)}})),
                ElementsAre("1 A1 500"));
  }
  EXPECT_THAT(
      read_rows(format_camt({{.elements = "<AddtlNtryInf>@</AddtlNtryInf>", .details = ""}})),
      ElementsAre("1 A1 500"));
}

TEST(CamtTest, SplitsBatchOnlyIfItsTransfersAddUp) {
  const std::string first = format_details("<Amt Ccy='EUR'>2</Amt>");
  const std::string second = format_details(
      "<Refs><AcctSvcrRef>B2</AcctSvcrRef></Refs><AmtDtls><InstdAmt><Amt Ccy='USD'>4</Amt>"
      "</InstdAmt><TxAmt><Amt Ccy='EUR'>3.000</Amt></TxAmt></AmtDtls>");
  EXPECT_THAT(read_rows(format_camt({{.details = first + second}})),
              ElementsAre("1 A1/1 200", "2 B2 300"));
  for (const std::string& details : {first + first, first, second, first + format_details(""),
                                     "<Btch><NbOfTxs>2</NbOfTxs></Btch>" + format_details("")}) {
    EXPECT_THAT(read_rows(format_camt({{.details = details}})), ElementsAre(HasSubstr("batch")));
  }
}

TEST(CamtTest, CreditsWhatArrivedAfterChargesOrConversion) {
  for (const char* amount : {"<Amt Ccy='EUR'>6</Amt>", "<Amt Ccy='GBP'>4</Amt>"}) {
    EXPECT_THAT(read_rows(format_camt({{.details = format_details(amount)}})),
                ElementsAre("1 A1 500"));
  }
}

TEST(CamtTest, ReversalHoldsBackItsTransferButNotTheNextOne) {
  const std::string reversal = "<RvslInd>true</RvslInd>";
  EXPECT_THAT(read_rows(format_camt(
                  {{.id = "A3", .date = "2027-01-06"},
                   {.id = "A2", .direction = "DBIT", .date = "2027-01-05", .elements = reversal},
                   {}})),
              ElementsAre("1 A3 500", HasSubstr("`reverse`"), HasSubstr("back in row 2")));
  EXPECT_THAT(read_rows(format_camt(
                  {{}, {.id = "A2", .direction = "DBIT", .elements = reversal, .details = ""}})),
              ElementsAre(HasSubstr("back in row 2"), HasSubstr("`reverse`")));
}

TEST(CamtTest, ReturnedPayoutIsNoDeposit) {
  EXPECT_THAT(read_rows(format_camt({{.elements = "<RvslInd>1</RvslInd>"},
                                     {.id = "A2", .details = format_details("<RtrInf/>")}})),
              ElementsAre(HasSubstr("returns an outgoing"), HasSubstr("returns an outgoing")));
}

TEST(CamtTest, ChecksBalancesAndTotals) {
  const auto read_with = [](const std::string& summary) {
    return read_rows(format_camt({{},
                                  {.id = "A2", .amount = "2", .direction = "DBIT"},
                                  {.id = "A3", .amount = "70", .status = "PDNG"}},
                                 summary))
        .front();
  };
  for (const char* type : {"OPBD", "PRCD"}) {
    const std::string opening = format_camt_balance(type, "-1.00");
    EXPECT_EQ(read_with(opening + format_camt_balance("CLBD", "2.00")), "1 A1 500");
    EXPECT_THAT(read_with(opening + format_camt_balance("CLBD", "2.01")),
                HasSubstr("from -1.00 to 2.01, but its booked transfers add up to 3.00"));
  }
  const auto format_total = [](const char* name, int count, int sum) {
    return fmt::format(
        "<TxsSummry><{0}><NbOfNtries>{1}</NbOfNtries><Sum>{2}</Sum></{0}></TxsSummry>", name, count,
        sum);
  };
  EXPECT_EQ(read_with(format_total("TtlNtries", 2, 7)), "1 A1 500");
  EXPECT_EQ(read_with(format_total("TtlCdtNtries", 2, 75)), "1 A1 500");
  EXPECT_THAT(read_with(format_total("TtlCdtNtries", 1, 6)), HasSubstr("TtlCdtNtries"));
  EXPECT_THAT(read_with(format_total("TtlDbtNtries", 2, 2)), HasSubstr("TtlDbtNtries"));
}

TEST(CamtTest, RefusesMalformedAmountOrDirection) {
  for (const char* amount : {"", "-5", "1,500", "5e3", "5 EUR"}) {
    EXPECT_THAT(read_rows(format_camt({{.amount = amount}})), ElementsAre(HasSubstr("Amt '")));
  }
  EXPECT_THAT(read_rows(format_camt({{.direction = ""}})), ElementsAre(HasSubstr("CdtDbtInd")));
  EXPECT_THAT(read_rows(format_camt({{.amount = "5.001"}, {.amount = "999999999999999999"}})),
              ElementsAre(HasSubstr("whole number of units"), HasSubstr("too large")));
}

TEST(Mt940Test, ReadsBanksVariantsOfTheEntry) {
  for (const char* entry :
       {":61:270104C5,NTRFNONREF//A1\n:86:@", ":61:270104    C000000000005,00N044NONREF//A1\n:86:@",
        ":61:2701040104CR5NTRF04-01-2027 10:05//A1\n/TRCD/00100/\n:86:/REMI/USTD//@/",
        ":61:2702300301C5,0FMSC01916//A1\n\n:86:at 10\n:20:15 @", ":61:270104C5,NGT @//A1",
        ":61:270104CF5,00S   X//A1\n:NS:01526715\n09@"}) {
    EXPECT_THAT(read_rows(format_mt940(entry, "5,")), ElementsAre("1 A1 500")) << entry;
  }
}

TEST(Mt940Test, FindsCodeAcrossLinesAndSubfields) {
  const std::string text = format_mt940(":61:270104C5,NTRFNONREF\n:86:166?20SVWZ+@?32Lee", "5,");
  for (const char* separator : {"\r\n", "?21", "?2\r\n1", "\r\n~21", "   \r\n:86:"}) {
    EXPECT_THAT(read_rows(text, separator), ElementsAre(EndsWith(" 500"))) << separator;
  }
}

TEST(Mt940Test, ReadsFramedAndContinuedStatements) {
  const std::string first = format_mt940(":61:270104C5,NTRFNONREF//A1\r\n:86:@", "5,");
  const std::string second = format_mt940(":61:270105C7,NTRFNONREF//A2\n:86:@", "12,", "5,");
  for (const std::string frame : {"{1:F01BANKDEFF}{2:I940}{4:\r\n", "BANKNL2A\n940\n", ":940:\n"}) {
    EXPECT_THAT(read_rows(fmt::format("{0}{1}{0}{2}", frame, replace_all(first, "62F", "62M"),
                                      replace_all(second, "60F", "60M"))),
                ElementsAre("1 A1 500", "2 A2 700"));
  }
  EXPECT_THAT(
      describe_rows(parse_statement_file(replace_all(insert_code(first), "\r\n", "@@"), kEuro)),
      ElementsAre("1 A1 500"));
}

TEST(Mt940Test, TextAfterClosingBalanceBelongsToNoEntry) {
  EXPECT_THAT(read_rows(format_mt940(":61:270104C5,NTRFNONREF", "5,\n:86:@")),
              ElementsAre(HasSubstr("no valid payment code")));
}

TEST(Mt940Test, CreditsNoDebitOrReversal) {
  EXPECT_THAT(read_rows(format_mt940(":61:270104D5,NTRF@", "1,", "6,")),
              ElementsAre(HasSubstr("counts as outgoing")));
  EXPECT_THAT(read_rows(format_mt940(":61:270104D5,NTRFRent", "1,", "6,")), IsEmpty());
  EXPECT_THAT(read_rows(format_mt940(":61:270104C5,NTRF@\n:61:270105RCR5,NTRF@", "0,")),
              ElementsAre(HasSubstr("back in row 2"), HasSubstr("`reverse`")));
  for (const char* entry :
       {":61:270104RD5,NTRF@", ":61:270104C5,NRTI@", ":61:270104CR5,NTRF@\n:86:159?00RETOURE"}) {
    EXPECT_THAT(read_rows(format_mt940(entry, "5,")), ElementsAre(HasSubstr("returns")));
  }
}

TEST(Mt940Test, BalancesExposeEntryInPayersText) {
  EXPECT_THAT(read_rows(format_mt940(":61:270104C5,NTRF@\n:86:x\n:61:270104C900,NTRF@", "5,")),
              ElementsAre(HasSubstr("add up to 905.00")));
}

TEST(Mt940Test, BookingDateTakesTheYearNearestToTheValueDate) {
  const auto file = parse_statement_file(
      insert_code(format_mt940(":61:2612310104C5,NTRF@\n:61:2701011230C5,NTRF@", "10,")), kEuro);
  EXPECT_EQ(file.value().rows.at(0).description, "2027-01-04, 5.00");
  EXPECT_EQ(file.value().rows.at(1).description, "2026-12-30, 5.00");
}

TEST(OfxTest, ReadsSgmlAndXml) {
  const std::string sgml = format_ofx(format_ofx_transfer("A1"));
  const std::string xml = "<?xml version='1.0'?><?OFX OFXHEADER='200'?>" +
                          replace_all(sgml.substr(sgml.find('<')), "<(\\w+)>([^<\n]+)", "$&</$1>");
  EXPECT_THAT(read_rows(xml), ElementsAre("1 A1 500"));
  for (const char* elements :
       {"<NAME>\n<MEMO>@", "<NAME/><MEMO>@</MEMO>", "<NAME />\n<MEMO><![CDATA[<B> @]]></MEMO>",
        "<NAME>A&B <3 &amp; co<MEMO>@", "<NAME>@<INTU.XID>1", "<MEMO>@</MEMO><!-- <TRNAMT>9 -->"}) {
    EXPECT_THAT(read_rows(format_ofx(format_ofx_transfer("A1", "5", elements))),
                ElementsAre("1 A1 500"))
        << elements;
  }
}

TEST(OfxTest, ReadsAmountExactlyOrNotAtAll) {
  for (const char* amount : {"1234.5", "+1234,50", "1,234.50", "1.234,50", "0001234.5000"}) {
    EXPECT_THAT(read_rows(format_ofx(format_ofx_transfer("A1", amount))),
                ElementsAre("1 A1 123450"));
  }
  for (const char* amount : {"1,500", "5e3", "$5", ""}) {
    EXPECT_THAT(read_rows(format_ofx(format_ofx_transfer("A1", amount))),
                ElementsAre(HasSubstr("TRNAMT")));
  }
}

TEST(OfxTest, HoldsBackPendingCorrectedAndContradictoryTransfers) {
  const std::string transfer = format_ofx_transfer("A1");
  EXPECT_THAT(read_rows(format_ofx("", fmt::format("<BANKTRANLISTP>{}</BANKTRANLISTP>",
                                                   replace_all(transfer, "STMTTRN", "STMTTRNP")))),
              ElementsAre(HasSubstr("pending")));
  for (const char* type : {"DEBIT", "HOLD", "FEE"}) {
    EXPECT_THAT(read_rows(format_ofx(replace_all(transfer, "CREDIT", type))),
                ElementsAre(HasSubstr(type)));
  }
  EXPECT_THAT(
      read_rows(format_ofx(transfer + format_ofx_transfer("A2", "4", "<CORRECTFITID>A1<MEMO>@"))),
      ElementsAre(HasSubstr("corrects it"), HasSubstr("corrects transfer 'A1'")));
  EXPECT_THAT(read_rows(format_ofx("", transfer)), ElementsAre(HasSubstr("outside")));
}

TEST(OfxTest, OnlyUnconvertedAmountIsInAnotherCurrency) {
  EXPECT_THAT(
      read_rows(format_ofx(
          format_ofx_transfer("A1", "5", "<MEMO>@<CURRENCY><CURSYM>USD</CURRENCY>") +
          format_ofx_transfer("A2", "5", "<MEMO>@<ORIGCURRENCY><CURSYM>USD</ORIGCURRENCY>"))),
      ElementsAre(HasSubstr("'USD'"), "2 A2 500"));
}

TEST(CamtTest, ReturnWithAnotherAmountHoldsBackItsTransfer) {
  const std::string reference = "<Refs><EndToEndId>ORDER-1</EndToEndId></Refs>";
  const std::string unpaid =
      "<BkTxCd><Domn><Fmly><SubFmlyCd>UPDD</SubFmlyCd></Fmly></Domn></BkTxCd>";
  for (const std::string& details :
       {format_details(""), "<TxDtls>" + reference + "</TxDtls>",
        std::string(
            "<TxDtls><AmtDtls><InstdAmt><Amt Ccy='EUR'>5</Amt></InstdAmt></AmtDtls></TxDtls>")}) {
    for (const char* amount : {"4.10", "8.00"}) {
      EXPECT_THAT(read_rows(format_camt({{.details = format_details(reference)},
                                         {.id = "A2",
                                          .amount = amount,
                                          .direction = "DBIT",
                                          .elements = unpaid,
                                          .details = details}})),
                  ElementsAre(HasSubstr("back in row 2"), HasSubstr("`reverse`")));
    }
  }
}

TEST(CamtTest, ChecksDailyBalancesFromTheFirstToTheLast) {
  const auto format_day = [](int day, const char* opening, const char* closing) {
    return replace_all(format_camt_balance("OPBD", opening) + format_camt_balance("CLBD", closing),
                       "</Bal>", fmt::format("<Dt><Dt>2027-01-0{}</Dt></Dt></Bal>", day).c_str());
  };
  const std::vector<CamtEntry> entries = {{}, {.id = "A2", .date = "2027-01-05"}};
  EXPECT_THAT(read_rows(format_camt(entries, format_day(5, "6", "11") + format_day(4, "1", "6"))),
              ElementsAre("1 A1 500", "2 A2 500"));
  EXPECT_THAT(read_rows(format_camt(entries, format_day(4, "1", "6") + format_day(5, "6", "12"))),
              ElementsAre(HasSubstr("from 1.00 to 12.00")));
}

TEST(Mt940Test, FindsReturnCodeWithAnySeparatorAndLineBreak) {
  for (const std::string text : {"109~00@", "1\n81?00@", "/NAME/Lee/RT\nRN/AC04/@"}) {
    EXPECT_THAT(read_rows(format_mt940(":61:270104C5,N051\n:86:" + text, "5,")),
                ElementsAre(HasSubstr("returns")));
  }
  EXPECT_THAT(read_rows(format_mt940(":61:270104C5,N051//A1\n:86:109 Films @", "5,")),
              ElementsAre(EndsWith(" 500")));
}

TEST(Mt940Test, ReadsBanksVariantsOfAmountsAndBalances) {
  const std::string text = format_mt940(":61:270104C5.\n50NTRFNONREF//A1\n:86:@", "6.50", "1.00");
  EXPECT_THAT(read_rows(replace_all(text, "62F:C270131EUR", "62M:C270131")),
              ElementsAre("1 A1 550"));
}

TEST(OfxTest, ReadsFloatsAndAWrongEndTag) {
  EXPECT_THAT(read_rows(replace_all(format_ofx(format_ofx_transfer("A1", "5.100000000000001")),
                                    "<STMTRS>", "<CCSTMTRS>")),
              ElementsAre("1 A1 510"));
}

}  // namespace
}  // namespace larkspur::bank_import
