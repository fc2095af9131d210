#pragma once

#include "client/archive/failure_list.hpp"
#include "client/source_upload/upload_sinks.hpp"
#include "client/verify/tree_probe.hpp"

// The results of the Account::repair_ methods.
namespace larkspur {

struct UploadRepair {
  std::optional<Link> link;        // Absent if the argument was not resolved.
  std::optional<TreeProbe> probe;  // The state once no further chunk could be rebuilt.
  uint64_t restored_chunk_count = 0;
  // Only for a link without parity: the listed link that has replaced it, or the upload that does.
  std::optional<std::string> newer_link;
  std::shared_ptr<UploadSummary> parity_upload = std::make_shared<UploadSummary>();
  Result<> result;
};

struct CatalogRepair {
  std::optional<size_t> lost_record_count;
  std::optional<FailureList> failures;  // By name. Absent unless every upload was tried.
  Result<> result;                      // Of all but the single uploads.
};

}  // namespace larkspur
