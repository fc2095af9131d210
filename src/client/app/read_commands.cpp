#include "client/app/read_commands.hpp"

#include <spdlog/spdlog.h>

#include <array>

#include "client/app/cached_reader.hpp"
#include "client/app/path_output.hpp"
#include "client/archive/range_reader.hpp"
#include "common/core/units.hpp"

namespace larkspur::client_app {
namespace {

void add_tree_item(Report& report, const std::string& path, const Entry& entry) {
  constexpr std::array kTypeNames = {"file", "directory", "symlink"};
  const Metadata& metadata = entry.metadata;
  const auto& time = metadata.modification_time;
  Json item;
  set_name_member(item, "path", path);
  item.update({{"type", kTypeNames.at(std::to_underlying(metadata.type))},
               {"bytes", entry.get_totals().size},
               {"mode", metadata.mode},
               {"modification_time_s", time ? Json(time->seconds) : Json()}});
  std::string suffix = metadata.type == EntryType::kDirectory ? "/" : "";
  if (metadata.type == EntryType::kSymbolicLink) {
    set_name_member(item, "link_target", metadata.link_target);
    suffix = " -> " + metadata.link_target;
  }
  report.add_item(
      item, fmt::format("{:>10}  {:16}  {}", format_size(entry.get_totals().size),
                        time ? format_local_time(time->seconds) : "", escape_text(path + suffix)));
}

}  // namespace

Task<Result<>> run_cat(CommandContext& context, std::string link, uint64_t offset,
                       std::optional<uint64_t> length) {
  CachedReader cached(context.job);
  co_await cached.open_cache(context);
  CO_ASSIGN_OR_RETURN(LinkPath location,
                      co_await context.account.resolve_location(context.job, link));
  CO_ASSIGN_OR_RETURN(const Entry file,
                      co_await cached.get_reader().open_entry(std::move(location)));
  if (file.metadata.type != EntryType::kFile) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "'{}' is not a regular file; see `larkspur ls`", file.metadata.name);
  }
  const uint64_t size = file.get_totals().size;
  if (offset > size) {
    co_return make_error(ErrorCode::kInvalidArgument, "--offset {} exceeds the file size {}",
                         offset, size);
  }
  const uint64_t count = std::min(length.value_or(size), size - offset);
  context.report.get_output().json = nullptr;
  context.job.get_progress().start_phase("fetching", count);
  RangeReader range(cached.get_reader(), file, offset, count);
  while (true) {
    const size_t read_ahead_count = context.job.get_read_ahead_bytes() / kPieceSize;
    CO_ASSIGN_OR_RETURN(const Payload bytes, co_await range.read_next(read_ahead_count));
    if (bytes.get_size() == 0) co_return {};
    CO_RETURN_IF_ERROR(
        co_await run_offloaded(context.job.get_loop(), WorkKind::kBlockingIo,
                               [bytes] { return write_standard_output(bytes.get_bytes()); }));
    context.job.get_progress().add_completed(bytes.get_size());
  }
}

Task<Result<>> run_share(CommandContext& context, std::string link) {
  CO_ASSIGN_OR_RETURN(const Entry entry, co_await context.account.open_location(context.job, link));
  const std::string shared_link = Link{entry.record}.to_text();
  context.report.get_output() = {{{"link", shared_link}}, shared_link};
  co_return {};
}

Task<Result<>> run_list_tree(CommandContext& context, std::string link) {
  CO_ASSIGN_OR_RETURN(const Entry root, co_await context.account.open_location(context.job, link));
  Report& report = context.report;
  context.job.get_progress().start_phase("listing");
  report.begin_list("entries");
  TreeCursor cursor(context.job.get_reader(), root);
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto item, co_await cursor.read_next());
    if (!item) co_return {};
    if (item->depth > 0) {
      add_tree_item(report, item->path, item->entry);
    } else if (root.metadata.type != EntryType::kDirectory) {
      add_tree_item(report, root.metadata.name, root);
    }
  }
}

}  // namespace larkspur::client_app
