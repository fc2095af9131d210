// A record survives a round trip, and no other bytes decrypt.

#include "common/transport/record_cipher.hpp"
#include "fuzz_target.hpp"

namespace larkspur::fuzz {
namespace {

using namespace transport;

std::string encrypt_record(const RecordContent& content) {
  std::string record;
  RecordCipher(Digest()).append_record(content, record);
  return record;
}

}  // namespace

std::vector<std::string> generate_seeds() {
  return {encrypt_record({ContentType::kApplicationData, "frames"}),
          encrypt_record({ContentType::kAlert, ""})};
}

bool run_input(std::string_view input) {
  const std::string_view expected_bytes = input.substr(0, kMaxRecordContentSize);
  std::string record = encrypt_record({ContentType::kApplicationData, expected_bytes});
  check_invariant(parse_record_size(record) == record.size(), "a record states its size");
  auto content = RecordCipher(Digest()).decrypt_record(record);
  check_invariant(content && content->bytes == expected_bytes, "content survives a round trip");

  const Result<size_t> size = parse_record_size(input);
  if (!size || *size > input.size()) return false;
  record = input.substr(0, *size);
  content = RecordCipher(Digest()).decrypt_record(record);
  check_invariant(!content || input.starts_with(encrypt_record(*content)),
                  "only the key's own records decrypt");
  return content.has_value();
}

}  // namespace larkspur::fuzz
