#pragma once

#include "client/source_upload/source_upload.hpp"

namespace larkspur {

// If `source` was added to a project with `project_path`, which is "NAME[/PATH]", computes the
// directories of that addition again and stores them. It needs neither the project's present
// manifest nor a payment.
Task<Result<>> replay_addition(Job& job, const CatalogIndex& index, const Source& source,
                               const std::string& project_path);

}  // namespace larkspur
