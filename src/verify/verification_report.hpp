#pragma once

#include "verify/tree_probe.hpp"

namespace larkspur {

// A CSV file for a third party, such as an insurer, with one dated row for each upload and each of
// its files. It has no link or key. Without a path, the methods do nothing.
class VerificationReport {
 public:
  VerificationReport(Job& job, std::optional<std::filesystem::path> path)
      : job_(job), path_(std::move(path)) {}

  // Fails if the path's directory is absent, or if it names any file but an earlier report.
  Result<> check_path() const;
  Task<Result<>> add_upload(std::string name, const TreeProbe& probe);
  Result<> write_file() const;

 private:
  Job& job_;
  std::optional<std::filesystem::path> path_;
  std::map<std::string, std::string> rows_;  // By the name of their upload.
};

}  // namespace larkspur
