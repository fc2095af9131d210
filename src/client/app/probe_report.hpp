#pragma once

#include "client/app/report.hpp"
#include "client/verify/tree_probe.hpp"

// The output of probes.
namespace larkspur::client_app {

Json format_counts(const ChunkCounts& counts);
Json format_file(const ProbedFile& file);
// Returns one line for each file with a missing chunk, whose path follows `path_prefix`.
std::string describe_damaged_files(const TreeProbe& probe, const std::string& path_prefix);
std::string describe_counts(const ChunkCounts& counts);
// Adds the totals, and names the damaged files.
void report_probe(const TreeProbe& probe, CommandOutput& output);

// Returns a callback that adds each chunk to the list of `report`.
ProbeCallback make_chunk_printer(Report& report, size_t group_size);

}  // namespace larkspur::client_app
