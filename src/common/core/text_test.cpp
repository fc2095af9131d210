#include <gtest/gtest.h>

#include "common/core/endpoint.hpp"
#include "common/core/hash.hpp"
#include "common/core/units.hpp"

namespace larkspur {
namespace {

TEST(Units, ParsesSizesWithBinarySuffixes) {
  EXPECT_EQ(parse_size("512"), 512);
  EXPECT_EQ(parse_size("30M"), 30 * kMiB);
  EXPECT_EQ(parse_size(" 1.5 GiB\r\n"), 1536 * kMiB);
  for (const auto* text : {"", "M", "-1", "1,5G", "5X", "nan", "1e3", "99999P"}) {
    EXPECT_FALSE(parse_size(text)) << text;
  }
}

TEST(Units, DistinguishesRatesInBitsAndBytes) {
  for (const auto* text : {"20Mb", "20Mbit", "20 mbit/s", "20\u00a0Mbps", "20mbps", "0.02Gb/s"}) {
    EXPECT_EQ(parse_rate_limit(text).value(), 2'500'000) << text;
  }
  for (const auto* text : {"2M", "2m", "2MB/s", "2 MiB/s", "2MBps"}) {
    EXPECT_EQ(parse_rate_limit(text).value(), 2 * kMiB) << text;
  }
  for (const auto* text : {"20mb", "20mb/s", "20M/h", "100kbit", "2M 2M"}) {
    EXPECT_FALSE(parse_rate_limit(text)) << text;
  }
}

TEST(Units, ParsesAndFormatsDurations) {
  for (const auto* text : {"1h30m", "90min", "1 hour 30 Minutes", "5400"}) {
    EXPECT_EQ(parse_duration(text), 90min) << text;
  }
  for (const auto* text : {"", "1h30", "1 30m", "h"}) EXPECT_FALSE(parse_duration(text)) << text;
  EXPECT_EQ(parse_duration("1.5h"), 90min);
  EXPECT_FALSE(parse_duration("5ms"));
  EXPECT_EQ(format_duration(125min), "2h05m");
  EXPECT_EQ(format_size(1536 * kMiB), "1.5 GiB");
}

TEST(Endpoint, ParsesHostAndPort) {
  EXPECT_EQ(HostPort::from_text("[::1]:80"), (HostPort{"::1", 80}));
  EXPECT_EQ(HostPort::from_text(" example.org:7000 "), (HostPort{"example.org", 7000}));
  for (const auto* text :
       {"", "host", ":80", "host:", "host:65536", "::1:80", "http://host:80", "[\nhost]:80"}) {
    EXPECT_FALSE(HostPort::from_text(text)) << text;
  }
}

TEST(Endpoint, RefusesAnAddressThatContinuesAfterANullByte) {
  EXPECT_FALSE(IpAddress::from_text(std::string("127.0.0.1") + '\0' + "5"));
}

TEST(Endpoint, ComputesSubnets) {
  EXPECT_EQ(IpAddress::from_text("127.1.2.3")->get_subnet().to_text(), "127.1.2.0");
  EXPECT_EQ(IpAddress::from_text("2001:db8:1:2::3")->get_subnet().to_text(), "2001:db8:1::");
}

TEST(Hash, MatchesPublishedVectors) {
  EXPECT_EQ(compute_sha256({"a", "bc"}),
            Digest::from_hex("BA7816BF8F01CFEA414140DE5DAE2223B00361A396177A9CB410FF61F20015AD"));
  EXPECT_EQ(compute_hmac("Jefe", "what do ya want for nothing?").to_hex(),
            "5bdcc146bf60754e6a042426089575c75a003f089d2739839dec58b964ec3843");
}

}  // namespace
}  // namespace larkspur
