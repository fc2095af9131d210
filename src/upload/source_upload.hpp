#pragma once

#include "upload/upload_destination.hpp"

namespace larkspur {

// A local tree, a stored tree, or standard input.
struct Source {
  std::string path;  // See UnfinishedUpload::source.
  std::string name;
  std::optional<SourceSnapshot> snapshot;
  std::optional<Entry> stored_root;
  std::optional<uint64_t> stream_size{};  // The expected size of standard input.
  wire::UploadOptions options{};          // Stored with the upload until it is finished.
  platform::CommandLine command_line{};   // If not empty, its output replaces standard input.

  uint64_t get_size() const {
    if (stored_root) return stored_root->get_totals().size;
    return snapshot ? snapshot->get_size() : 0;
  }
};

// Reads `source`, and adds the cost of its unpaid chunks to `output`.
Task<Result<>> estimate_upload(Session& session, const Source& source,
                               const UploadDestination& destination, CommandOutput& output);

// Saves `source` and lists it in `destination`. Adds to `output` what it has saved and spent, also
// if it fails or is cancelled.
Task<Result<LinkPath>> upload_source(Session& session, const Source& source,
                                     UploadDestination& destination, CommandOutput& output);

// Applies GraftPoint::label_entry to the copy of `source` at `location` in the project of
// `destination`, and returns its new location. Adds what it has spent to `output`.
Task<Result<LinkPath>> label_project_copy(Session& session, const Source& source,
                                          UploadDestination& destination, LinkPath location,
                                          bool is_verified, CommandOutput& output);

}  // namespace larkspur
