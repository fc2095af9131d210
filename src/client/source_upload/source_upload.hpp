#pragma once

#include "client/source_upload/source_identity.hpp"
#include "client/source_upload/upload_destination.hpp"
#include "client/source_upload/upload_sinks.hpp"

namespace larkspur {

// A local tree, a stored tree, or a stream.
struct Source {
  std::string path;  // See UnfinishedUpload::source.
  std::string name;
  std::optional<SourceSnapshot> snapshot;
  std::optional<Entry> stored_root;
  std::optional<uint64_t> stream_size{};  // The expected size of the stream.
  std::shared_ptr<const File> stream{};
  wire::UploadOptions options{};         // Stored with the upload until it is finished.
  platform::CommandLine command_line{};  // If not empty, its output replaces `stream`.
  // Tells apart the copied cards of one path and size, and their jobs, whose uploads may overlap.
  std::string card_id{};
  std::optional<EarlierLayout> layout{};
  // Of an update: the part of `snapshot` that the destination lacks. Until plan_upload, all of it.
  // It ignores the files that appear after the scan.
  std::optional<SourceSnapshot> additions{};
  // Of the card that the scan has seen, and of `additions` on that card once they are planned.
  std::optional<SourceIdentity> identity{};
  std::optional<SourceIdentity> additions_identity{};
  bool is_partial = false;  // The destination has the directory, and all but `additions`.
  std::function<void()> on_input_ended{};  // See ChunkSink::end_input.

  uint64_t get_size() const {
    if (stored_root) return stored_root->get_totals().size;
    return snapshot ? snapshot->get_size() : 0;
  }
  // Returns the entries to save.
  const SourceSnapshot& get_tree() const { return additions ? *additions : *snapshot; }
  uint64_t get_upload_size() const { return additions ? additions->get_size() : get_size(); }
  bool is_empty_update() const { return is_partial && additions->get_entry_count() == 1; }
};

struct UploadEstimate {
  uint64_t size = 0;
  uint64_t chunk_count = 0;
  uint64_t unpaid_chunk_count = 0;
  CostEstimate cost{};  // Of the unpaid chunks.
};

// Records the upload of `source` as unfinished.
Task<Result<UploadLog>> begin_upload(Job& job, const Source& source);

// Reads `source`, and pays nothing.
Task<Result<UploadEstimate>> estimate_upload(Job& job, const Source& source,
                                             const UploadDestination& destination);

// Saves `source` and lists it in `destination`. It keeps `summary` current, also if it fails or is
// cancelled.
Task<Result<LinkPath>> upload_source(Job& job, const Source& source, UploadDestination& destination,
                                     std::shared_ptr<UploadSummary> summary);

// Applies GraftPoint::label_entry to the copy of `source` at `location` in the project of
// `destination`, and returns its new location. `summary` gets what that has cost.
Task<Result<LinkPath>> label_project_copy(Job& job, const Source& source,
                                          UploadDestination& destination, LinkPath location,
                                          bool is_verified, std::shared_ptr<UploadSummary> summary);

}  // namespace larkspur
