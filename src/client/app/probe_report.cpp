#include "client/app/probe_report.hpp"

#include "client/app/path_output.hpp"
#include "common/core/units.hpp"

namespace larkspur::client_app {
namespace {

Json format_node_ids(const std::vector<NodeId>& ids) {
  Json array = Json::array();
  for (const NodeId& id : ids) array.push_back(id.to_hex());
  return array;
}

}  // namespace

Json format_counts(const ChunkCounts& counts) {
  return {{"result", counts.get_result()},
          {"chunk_count", counts.chunk_count},
          {"checked_chunk_count", counts.checked_count},
          {"under_replicated_count", counts.under_replicated_count},
          {"missing_count", counts.missing_count},
          {"min_copy_count", counts.min_copy_count ? Json(*counts.min_copy_count) : Json()}};
}

Json format_file(const ProbedFile& file) {
  Json item;
  set_name_member(item, "path", file.path);
  item["bytes"] = file.size;
  item.update(format_counts(file.chunks));
  return item;
}

std::string describe_damaged_files(const TreeProbe& probe, const std::string& path_prefix) {
  std::string text;
  for (const ProbedFile& file : probe.files.list_files()) {
    if (!file.chunks.is_damaged()) continue;
    text += fmt::format("DAMAGED: '{}' lacks {}\n", escape_text(path_prefix + file.path),
                        file.chunks.is_complete ? format_count(file.chunks.missing_count, "chunk")
                                                : "a part of its manifest");
  }
  return text;
}

std::string describe_counts(const ChunkCounts& counts) {
  const std::string sample =
      counts.checked_count < counts.chunk_count ? fmt::format("{} of ", counts.checked_count) : "";
  return fmt::format("Checked {}{}: {} under-replicated, {} missing.\n", sample,
                     format_count(counts.chunk_count, "chunk"), counts.under_replicated_count,
                     counts.missing_count);
}

void report_probe(const TreeProbe& probe, CommandOutput& output) {
  const ProbeSummary& summary = probe.summary;
  output.json.update(format_counts(probe.chunks));
  output.json.update({{"repair_backlog_bytes", summary.repair_backlog_bytes},
                      {"repair_estimate_s", to_seconds(summary.repair_duration)}});
  output.text += describe_damaged_files(probe, "") + describe_counts(probe.chunks);
  if (summary.under_replicated_count > 0 && summary.repair_duration > 0s) {
    output.text += fmt::format("The busiest holder has {} left to repair, in about {}.\n",
                               format_size(summary.repair_backlog_bytes),
                               format_duration(summary.repair_duration));
  }
}

ProbeCallback make_chunk_printer(Report& report, size_t group_size) {
  return [&report, group_size](const ChunkAddress& address, const ChunkProbe& probe) {
    std::string line;
    if (probe.holders.empty()) {
      line = fmt::format("chunk {}: MISSING", address.to_hex());
    } else if (const size_t count = count_ranked_holders(probe); count < group_size) {
      line = fmt::format("chunk {}: on {} members and standbys instead of {}, {} copies in all",
                         address.to_hex(), count, group_size, probe.holders.size());
    }
    report.add_item({{"address", address.to_hex()},
                     {"group", format_node_ids(probe.group)},
                     {"standbys", format_node_ids(probe.standbys)},
                     {"holders", format_node_ids(probe.holders)}},
                    line);
  };
}

}  // namespace larkspur::client_app
