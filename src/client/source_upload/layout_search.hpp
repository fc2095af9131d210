#pragma once

#include "client/source_upload/source_upload.hpp"

namespace larkspur {

// Returns whether `upload` has begun to save `source` with its system metadata, as releases up to
// 0.3.0 did.
bool includes_system_metadata(const UnfinishedUpload& upload, const SourceSnapshot& source);

// Seeks an EarlierLayout of `source` among the account's uploads and in the directory of
// `destination`.
Task<Result<std::optional<EarlierLayout>>> find_earlier_layout(Job& job, const Source& source,
                                                               UploadDestination& destination);

}  // namespace larkspur
