#pragma once

#include <set>
#include <string>

#include "client/chunk_transfer/types.hpp"
#include "common/sqlite/database.hpp"

// Dictionary compression of the home's quotes and receipts, most of whose bytes are the chunk's
// address and the ids, keys and salts of nodes. The format is in docs/reference/formats.md.
namespace larkspur {

// Replaces each occurrence of `address` and of `words` in `bytes` by a number. Adds the new words
// to the dictionary, so it runs in a transaction. Empty `bytes` stay empty.
Result<std::string> compress_evidence(sqlite::Database& database, const ChunkAddress& address,
                                      std::string_view bytes, const std::set<std::string>& words);

// Returns an uncompressed value of a home of version 1 unchanged. Fails with kCorruptData.
Result<std::string> expand_evidence(sqlite::Database& database, const ChunkAddress& address,
                                    std::string_view stored);

}  // namespace larkspur
