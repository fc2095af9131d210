#include "storage/index_verifier.hpp"

#include <boost/crc.hpp>

namespace larkspur::storage {
namespace {

constexpr int kColumnCount = 6;
constexpr size_t kPageRowCount = 4096;

}  // namespace

int64_t compute_row_checksum(const sqlite::Row& row) {
  boost::crc_32_type crc;
  const auto add_bytes = [&](std::string_view bytes) {
    crc.process_bytes(bytes.data(), bytes.size());
  };
  if (row.is_blob(0)) add_bytes(row.get_bytes(0));
  for (int column = 1; column < kColumnCount; ++column)
    add_bytes(encode_big_endian(static_cast<uint64_t>(row.get_integer(column))));
  return crc.checksum();
}

Result<bool> IndexVerifier::verify_next_rows(sqlite::Database& database) {
  IndexVerifier next = *this;
  size_t row_count = 0;
  bool is_ordered = true;
  RETURN_IF_ERROR(database.for_each_row(
      "SELECT * FROM chunks WHERE address > ? ORDER BY address LIMIT ?",
      {sqlite::Blob{last_address_}, kPageRowCount}, [&](const sqlite::Row& row) {
        ++row_count;
        next.checksum_ += compute_row_checksum(row);
        is_ordered &= row.get_bytes(0) > next.last_address_;
        next.last_address_ = row.get_bytes(0);
      }));
  if (is_ordered && row_count == kPageRowCount) {
    *this = std::move(next);
    return false;
  }
  ASSIGN_OR_RETURN(const auto expected,
                   database.query_integer("SELECT sum(checksum - indexed_size) FROM segments"));
  if (!is_ordered || expected.value_or(0) != next.checksum_) {
    return make_error(ErrorCode::kCorruptData, "the rows of the chunk index have a wrong checksum");
  }
  *this = {};
  return true;
}

}  // namespace larkspur::storage
