#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/source_upload/upload_log.hpp"

namespace larkspur::client_app {

// Returns the arguments of the `put` that resumes `upload`. Returns nullopt for a stream or a
// repair, and if its options are unknown.
std::optional<std::vector<std::string>> list_resume_arguments(const UnfinishedUpload& upload);

// Returns that command for a POSIX shell, or else what the user has to do.
std::string format_resume_hint(const UnfinishedUpload& upload);

}  // namespace larkspur::client_app
