#pragma once

#include <map>
#include <string>

#include "apps/client/session.hpp"
#include "core/hash.hpp"
#include "wire/home.pb.h"

// What the home keeps of the verifications that it has run.
namespace larkspur::client_app {

// Replaces the verdict of `link` by one of the present time, and returns that.
wire::Verdict record_verdict(Session& session, const std::string& link, const std::string& path,
                             std::string_view result, uint64_t skipped_count = 0);
// By link.
Task<Result<std::map<std::string, wire::Verdict>>> read_verdicts(StateDatabase& state);

// The XXH64 hashes of files that were compared with their sources, by ProbedFile::fingerprint.
using FileHashes = std::map<Digest, std::string>;

void record_file_hashes(StateDatabase& state, FileHashes hashes);
// Omits the unknown fingerprints.
Task<Result<FileHashes>> read_file_hashes(StateDatabase& state, std::vector<Digest> fingerprints);

}  // namespace larkspur::client_app
