#pragma once

#include "storage/sqlite/database.hpp"

namespace larkspur::storage {

// Opens or creates the database of a chunk index, migrates it, and verifies its schema.
Result<sqlite::Database> open_index_database(const std::filesystem::path& path);

}  // namespace larkspur::storage
