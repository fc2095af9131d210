#pragma once

#include "client/archive/failure_list.hpp"
#include "client/catalog/catalog.hpp"
#include "client/source_upload/upload_log.hpp"

// The results of the methods of Account that cover the whole catalog.
namespace larkspur {

struct UploadListing {
  CatalogStatus status;
  std::vector<wire::CatalogEntry> uploads;   // Oldest first, each with its latest verdict.
  std::vector<UnfinishedUpload> unfinished;  // Only with UploadState::kListed.
  std::vector<ProjectId> project_ids;        // One for each of `uploads`.
};

// Follows an operation on all uploads, whose results together may not fit into memory.
template <typename UploadResult>
struct UploadObserver {
  std::function<void()> on_listed = [] {};  // Precedes the first upload.
  std::function<void(const std::string& unique_name, const UploadResult&)> on_upload =
      [](const std::string&, const UploadResult&) {};
};

struct FileSearch {
  struct Match {
    wire::CatalogEntry upload;
    std::string unique_name;
    wire::FileList files;  // Not empty.
  };

  CatalogStatus status;
  std::vector<Match> matches;
  FailureList failures;  // The uploads whose manifests cannot be read.
};

}  // namespace larkspur
