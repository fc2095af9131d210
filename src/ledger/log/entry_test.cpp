#include "ledger/log/entry.hpp"

#include <gtest/gtest.h>

namespace larkspur::ledger_log {
namespace {

TEST(LogEntryTest, OpensOnlyUnchangedAndUnderItsKey) {
  const EntryCodec codec{KeySeed()};
  const LogEntry entry = codec.seal_entry({}, EntryKind::kPermanent, 1000, "deposit");
  const std::string bytes = entry.to_bytes();
  EXPECT_EQ(LogEntry::from_bytes(bytes), entry);
  EXPECT_EQ(codec.open_entry(entry), "deposit");
  EXPECT_FALSE(EntryCodec(KeySeed{{1}}).open_entry(entry));
  for (size_t index = 0; index < bytes.size(); ++index) {
    std::string changed = bytes;
    ++changed[index];
    for (const std::string& input : {changed, bytes.substr(0, index)}) {
      const auto parsed = LogEntry::from_bytes(input);
      EXPECT_FALSE(parsed && codec.open_entry(*parsed)) << index;
    }
  }
}

TEST(LogEntryTest, TwoEntriesAtOneIndexShareNoKeystream) {
  const EntryCodec codec{KeySeed()};
  const std::string suffix(16, 'x');
  const auto encrypt_suffix = [&](const std::string& prefix) {
    const LogEntry entry = codec.seal_entry({}, EntryKind::kExpiring, 1000, prefix + suffix);
    return entry.ciphertext.substr(entry.ciphertext.size() - suffix.size());
  };
  EXPECT_NE(encrypt_suffix("a"), encrypt_suffix("b"));
}

}  // namespace
}  // namespace larkspur::ledger_log
