#pragma once

#include "client/mhl/tree_hasher.hpp"
#include "client/source_upload/source_record.hpp"

namespace larkspur {

// Returns kAlreadyExists if the directory `path` is the copy of another card than that of `record`:
// it has a file that the card lacks, or its MHL history lists one, or contradicts the card. With
// `is_update`, only a contradiction counts. `hasher` has the card's lists, and may have its hashes.
Task<Result<>> check_existing_copy(EventLoop& loop, std::filesystem::path path,
                                   const SourceRecord& record, const PathPatterns& excluded,
                                   const mhl::TreeHasher& hasher, bool is_update);

}  // namespace larkspur
