#pragma once

#include "common/core/file.hpp"
#include "common/sqlite/database.hpp"

namespace larkspur::storage {

// Opens or creates the database of a chunk index, migrates it, and verifies its schema.
Result<sqlite::Database> open_index_database(const std::filesystem::path& path);

// Reads the file into the page cache with sequential requests, if it fits there. It ignores errors,
// which the queries report.
void prefetch_index_file(const File& file);

}  // namespace larkspur::storage
