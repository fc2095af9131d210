#pragma once

#include "client/source_upload/upload_log.hpp"

// The compact form of the home's older receipts. It keeps the payment proof and the receipts of a
// majority, but no quotes. The functions block.
namespace larkspur {

inline constexpr size_t kReceiptBlockChunkCount = 256;

// Moves the oldest rows of saved_chunks into one block, if `recent_count` rows then remain.
// Requires a transaction.
Result<> archive_receipts(sqlite::Database& database, size_t majority, uint64_t recent_count);

// Returns nullopt if the archive does not have `address`.
Result<std::optional<ChunkEvidence>> read_archived_receipts(sqlite::Database& database,
                                                            const ChunkAddress& address);

}  // namespace larkspur
