#include "node/storage/chunk_rows.hpp"

#include <algorithm>
#include <boost/crc.hpp>
#include <limits>

namespace larkspur::storage {

RecordLocation decode_row(const sqlite::Row& row) {
  const auto address = row.is_blob(0) ? ChunkAddress::from_bytes(row.get_bytes(0)) : std::nullopt;
  return {address.value_or(ChunkAddress{}),
          static_cast<SegmentId>(row.get_integer(1)),
          static_cast<uint64_t>(row.get_integer(2)),
          static_cast<uint32_t>(row.get_integer(3)),
          static_cast<uint32_t>(row.get_integer(4)),
          row.get_column_count() > 5 ? row.get_integer(5) : 0};
}

uint64_t compute_row_checksum(const RecordLocation& location) {
  return compute_field_checksum(
      {std::to_underlying(location.segment_id), location.offset, location.proof_size,
       location.payload_size, static_cast<uint64_t>(location.payment_unix_time_s)},
      location.address.get_view());
}

uint64_t compute_field_checksum(std::initializer_list<uint64_t> fields, std::string_view prefix) {
  boost::crc_32_type crc;
  crc.process_bytes(prefix.data(), prefix.size());
  for (const uint64_t value : fields)
    crc.process_bytes(encode_big_endian(value).data(), sizeof(value));
  return crc.checksum();
}

Result<std::vector<RecordLocation>> select_rows(sqlite::Database& database, const RowQuery& query) {
  // BLOBs compare as bytes, so an 8-byte prefix sorts before every address that starts with it.
  const std::string lower_bound =
      std::max(encode_big_endian(query.range.first), query.after ? query.after->to_bytes() : "");
  const std::string upper_bound =
      encode_big_endian(query.range.get_last()) +
      std::string(ChunkAddress::kSize - sizeof(Position), static_cast<char>(0xff));
  std::vector<RecordLocation> rows;
  bool is_ordered = true;
  RETURN_IF_ERROR(database.for_each_row(
      "SELECT * FROM chunks WHERE address > ?1 AND address <= ?2 "
      "AND (?3 = 0 OR payment_unix_time_s = 0 OR payment_unix_time_s >= ?3) ORDER BY address LIMIT "
      "?4",
      {sqlite::Blob{lower_bound}, sqlite::Blob{upper_bound}, query.min_unix_time_s,
       std::min<size_t>(query.limit, std::numeric_limits<int64_t>::max())},
      [&](const sqlite::Row& row) {
        const RecordLocation location = decode_row(row);
        is_ordered &= location.address.get_view() > (rows.empty() ? std::string_view(lower_bound)
                                                                  : rows.back().address.get_view());
        rows.push_back(location);
      }));
  if (is_ordered) return rows;
  return make_error(ErrorCode::kCorruptData, "the rows of the chunk index are out of order");
}

Result<> visit_all_rows(sqlite::Database& database, const RecordBatchVisitor& visit) {
  for (RowQuery query{.limit = kRowBatchSize};;) {
    ASSIGN_OR_RETURN(const auto rows, select_rows(database, query));
    if (rows.empty()) return {};
    RETURN_IF_ERROR(visit(rows));
    query.after = rows.back().address;
  }
}

}  // namespace larkspur::storage
