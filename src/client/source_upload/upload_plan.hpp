#pragma once

#include "client/source_upload/source_upload.hpp"

namespace larkspur {

// Compares `source` with what the account has, and narrows the `additions` of an update or sets
// its `layout`.
Task<Result<>> plan_upload(Job& job, Source& source, UploadDestination& destination);

}  // namespace larkspur
