#include <gmock/gmock.h>

#include "common/transport/proxy_handshake.hpp"

namespace larkspur::transport {
namespace {

using namespace std::string_literals;
using testing::HasSubstr;

// Delivers `input` byte by byte. Returns all output, or the error's message.
std::string run_handshake(ProxyProtocol protocol, const HostPort& target,
                          const std::string& input) {
  const ProxySettings settings{protocol, {"proxy.test", 1}, "u", "pw"};
  ProxyHandshake handshake(settings, target);
  std::string output = handshake.process_input("").value();
  for (const char byte : input) {
    EXPECT_FALSE(handshake.is_finished());
    const Result<std::string> result = handshake.process_input({&byte, 1});
    if (!result) return result.error().message;
    output += *result;
  }
  EXPECT_TRUE(handshake.is_finished());
  return output;
}

TEST(ProxyTest, HttpHandshakeSurvivesFragmentation) {
  EXPECT_EQ(
      run_handshake(ProxyProtocol::kHttpConnect, {"::1", 7400}, "HTTP/1.0 200 OK\r\nA: b\r\n\r\n"),
      "CONNECT [::1]:7400 HTTP/1.1\r\nHost: [::1]:7400\r\n"
      "Proxy-Authorization: Basic dTpwdw==\r\n\r\n");
}

TEST(ProxyTest, HttpHandshakeSkipsInterimResponses) {
  EXPECT_THAT(run_handshake(ProxyProtocol::kHttpConnect, {"host", 1},
                            "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\n\r\n"),
              HasSubstr("CONNECT host:1"));
}

TEST(ProxyTest, SocksHandshakeSurvivesFragmentation) {
  EXPECT_EQ(run_handshake(ProxyProtocol::kSocks5, {"host", 258}, "\5\2\1\0\5\0\0\3\2xy\0\0"s),
            "\5\2\0\2\1\1u\2pw\5\1\0\3\4host\1\2"s);
  EXPECT_EQ(
      run_handshake(ProxyProtocol::kSocks5, {"::1", 258}, "\5\0\5\0\0\4"s + std::string(18, 0)),
      "\5\2\0\2\5\1\0\4"s + std::string(15, 0) + "\1\1\2");
}

TEST(ProxyTest, FailureNamesItsCause) {
  using enum ProxyProtocol;
  const HostPort target{"host", 1};
  EXPECT_THAT(run_handshake(kHttpConnect, target, "HTTP/1.1 403 Forbidden\r\n\r\n"),
              HasSubstr("403 Forbidden"));
  EXPECT_THAT(run_handshake(kHttpConnect, target, "HTTP/1.1 403 \33[2J\n\n"),
              HasSubstr("403 ?[2J"));
  EXPECT_THAT(run_handshake(kHttpConnect, target, "\5\xff"), HasSubstr("does not speak HTTP"));
  EXPECT_THAT(run_handshake(kHttpConnect, target, "HTTP/1.1 200" + std::string(20'000, 'x')),
              HasSubstr("bytes of headers"));
  EXPECT_THAT(run_handshake(kSocks5, target, "HTTP"), HasSubstr("does not speak SOCKS5"));
  EXPECT_THAT(run_handshake(kSocks5, target, "\5\0\5\2"s), HasSubstr("not allowed"));
  EXPECT_THAT(run_handshake(kSocks5, target, "\5\0\5\xff"s), HasSubstr("general failure"));
}

TEST(ProxyTest, BypassesListedHostsAndLoopback) {
  const auto parse = [](const char* text) { return *IpAddress::from_text(text); };
  Proxy proxy({.bypassed_hosts = {".lan", "10.0.0.0/9", "fd00::1"}},
              Endpoint{parse("192.0.2.1"), 1});
  for (const char* address : {"10.127.0.1", "fd00::1", "127.0.0.5", "::1"}) {
    EXPECT_FALSE(proxy.is_used_for(parse(address))) << address;
  }
  for (const char* address : {"10.128.0.1", "fd00::2"})
    EXPECT_TRUE(proxy.is_used_for(parse(address)));
  EXPECT_FALSE(proxy.assign_placeholder("Ledger.LAN"));
  proxy.record_resolution("Ledger.LAN", parse("10.128.0.1"));
  EXPECT_FALSE(proxy.is_used_for(parse("10.128.0.1")));
  EXPECT_EQ(proxy.get_target({*proxy.assign_placeholder("plan"), 2}), (HostPort{"plan", 2}));
}

}  // namespace
}  // namespace larkspur::transport
