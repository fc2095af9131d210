#pragma once

#include "client/verify/erase_verdict.hpp"

// The arguments and results of the Account::verify_ methods.
namespace larkspur {

struct ProbeObserver {
  std::function<void()> on_resolved = [] {};  // Precedes the first probe.
  ProbeCallback on_probed{};
};

struct EraseCheckOptions {
  std::string source_path;
  std::vector<std::string> excluded{};
  bool trusts_cache = false;
};

struct EraseReport {
  SourceSnapshot source;
  EraseEvidence evidence;
  CheckOutcome outcome;  // Passes only if the source is safe to erase.
};

struct ProbeOptions {
  std::optional<uint64_t> sample_size{};     // In chunks of each upload.
  std::optional<std::string> report_path{};  // See VerificationReport.
};

struct LinkVerification {
  TreeProbe probe;
  Result<> result{};  // Fails if a chunk has too few proofs, or the report is not written.
};

struct CatalogVerification {
  ChunkCounts totals;
  FailureList failures;  // By the names of the uploads.
};

}  // namespace larkspur
