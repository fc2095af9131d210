#pragma once

#include "storage/sqlite/database.hpp"

namespace larkspur::storage {

// `row` has all columns of the table `chunks`.
int64_t compute_row_checksum(const sqlite::Row& row);

// Compares the rows of a chunk index with the checksums of its segments, a page at a time, while
// the index changes. SQLite's own checks cover neither the values nor the order of the rows.
class IndexVerifier {
 public:
  // Returns whether a pass has ended, or kCorruptData.
  Result<bool> verify_next_rows(sqlite::Database& database);

  // Call after a row's insertion, or with the negated `checksum` of its deletion.
  void record_change(std::string_view address, int64_t checksum) {
    if (address <= last_address_) checksum_ += checksum;
  }

 private:
  std::string last_address_;
  int64_t checksum_ = 0;  // Of the rows up to last_address_.
};

}  // namespace larkspur::storage
