#include "apps/client/repair_command.hpp"

#include "archive/repair.hpp"
#include "catalog/location.hpp"
#include "core/units.hpp"
#include "session/path_output.hpp"
#include "upload/source_upload.hpp"
#include "verify/earlier_links.hpp"
#include "verify/tree_probe.hpp"
#include "verify/verdict_log.hpp"

namespace larkspur::client_app {
namespace {

// Returns the state of `location` once no further chunk can be rebuilt.
Task<Result<TreeProbe>> restore_chunks(Session& session, const LinkPath& location,
                                       CommandOutput& output) {
  ChunkProber prober(session, false, 0s);
  // Rebuilding a chunk needs no proof of its loss.
  prober.set_collects_doubtful(true);
  CO_ASSIGN_OR_RETURN(TreeProbe probe, co_await probe_tree(session, prober, location));
  prober.set_collects_doubtful(false);
  uint64_t restored_count = 0;
  if (const std::set<ChunkAddress> missing = prober.take_missing_addresses(); !missing.empty()) {
    session.get_progress().start_phase("rebuilding");
    CO_ASSIGN_OR_RETURN(const auto lost, co_await restore_missing_chunks(
                                             session.get_loop(), session, location, missing));
    restored_count = missing.size() - lost.size();
    CO_ASSIGN_OR_RETURN(probe, co_await probe_tree(session, prober, location));
  }
  output.json["restored_chunk_count"] = restored_count;
  Json& files = output.json["damaged_files"] = Json::array();
  for (const ProbedFile& file : probe.files) {
    if (file.chunks.is_damaged()) files.push_back(format_file(file));
  }
  output.text +=
      fmt::format("Stored {} again, at no cost.\n", format_count(restored_count, "lost chunk"));
  report_probe(probe, output);
  co_await record_probe_verdict(session, location, probe.chunks);
  co_return probe;
}

Task<Result<>> add_parity(Session& session, const LinkPath& location, CommandOutput& output) {
  // Under any other secret, every chunk would get a new address and be paid again.
  const auto refusal =
      make_error(ErrorCode::kPermissionDenied,
                 "the upload has no parity, which only the account that saved it can "
                 "add, and only to the whole upload as its `larkspur ls` lists it");
  if (!session.has_account() || !split_path(location.path).empty()) co_return refusal;
  CO_ASSIGN_OR_RETURN(Catalog catalog, co_await Catalog::open_synchronized(session));
  const auto upload = catalog.get_index().find_link(location.link.to_text());
  if (!upload) co_return refusal;
  if (upload->link() != location.link.to_text()) {
    output.json["link"] = upload->link();
    output.text += "This link has no parity. The catalog lists a newer one:\n" + upload->link();
    co_return {};
  }
  Source source{.path = fmt::format("{}'{}@{}'", kRepairSourcePrefix, upload->name(),
                                    compute_upload_id(*upload)),
                .name = upload->name()};
  CO_RETURN_IF_ERROR(catalog.check_listing());
  CO_ASSIGN_OR_RETURN(source.stored_root, co_await session.get_reader().open_entry(location));
  UploadDestination destination(session, catalog, std::nullopt, false);
  CO_RETURN_IF_ERROR(co_await upload_source(session, source, destination, output));
  co_return {};
}

Task<Result<>> repair_upload(Session& session, const LinkPath& location, CommandOutput& output) {
  output.json = {{"link", location.link.to_text()}, {"paid_chunk_count", 0}, {"paid_amount", 0}};
  CO_ASSIGN_OR_RETURN(const TreeProbe probe, co_await restore_chunks(session, location, output));
  if (probe.chunks.is_damaged()) {
    co_return make_error(ErrorCode::kUnavailable,
                         "{} cannot be rebuilt; repeat this when more holders have returned, or "
                         "`put` the source again at no cost",
                         format_count(probe.chunks.missing_count, "chunk"));
  }
  if (probe.has_parity) co_return {};
  co_return co_await add_parity(session, location, output);
}

// Repairs what leads to `upload`: its catalog record on the nodes, and its earlier links.
Task<Result<>> repair_references(Session& session, Catalog& catalog,
                                 const wire::CatalogEntry& upload, const Link& link) {
  CO_ASSIGN_OR_RETURN(const SliceMap missing,
                      co_await probe_earlier_links(session, catalog.get_index(), upload));
  CO_ASSIGN_OR_RETURN(const auto restored,
                      co_await restore_slices(session.get_loop(), session, missing));
  CO_RETURN_IF_ERROR(co_await catalog.replicate_link(link));
  if (restored.size() == missing.size()) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "{} of its earlier links cannot be rebuilt now",
                       format_count(missing.size() - restored.size(), "chunk"));
}

void report_lost_records(size_t lost_count, CommandOutput& output) {
  output.json["lost_record_count"] = lost_count;
  if (lost_count == 0) return;
  output.text += fmt::format(
      "Accepted the loss of {} of the catalog. Uploads may be unlisted, and a name may lead to an "
      "earlier link of its project; `put` those sources again.\n",
      format_count(lost_count, "record"));
}

Task<Result<>> repair_catalog(Session& session, bool accepts_lost_records) {
  CO_ASSIGN_OR_RETURN(Catalog catalog, co_await Catalog::open_synchronized(session));
  if (accepts_lost_records) {
    CO_ASSIGN_OR_RETURN(const size_t lost_count, co_await catalog.accept_lost_records());
    report_lost_records(lost_count, session.get_report().get_output());
  }
  const std::vector<wire::CatalogEntry> uploads = catalog.get_index().list_uploads();
  const std::vector<std::string> names = list_unique_names(uploads);
  Report& report = session.get_report();
  report.begin_list("uploads");
  FailureList failures;
  for (size_t index = 0; index < uploads.size(); ++index) {
    CO_ASSIGN_OR_RETURN(const LinkPath location, LinkPath::from_text(uploads[index].link()));
    CommandOutput output;
    Result<> result = co_await repair_upload(session, location, output);
    if (result || result.error().code != ErrorCode::kNetworkUnreachable) {
      const Result<> references =
          co_await repair_references(session, catalog, uploads[index], location.link);
      if (result) result = references;
    }
    set_name_member(output.json, "name", names[index]);
    report.add_item(output.json, fmt::format("'{}':\n{}", escape_text(names[index]), output.text));
    if (result) continue;
    if (result.error().code == ErrorCode::kNetworkUnreachable) co_return result;
    failures.add_failure(names[index], result.error());
  }
  report.get_output().json["paid_amount"] = session.get_client().get_statistics().paid_amount.value;
  add_failures(report.get_output(), "failure", failures);
  const Result<> key_records = co_await catalog.replicate_key_records();
  const Result<> all_records = co_await catalog.replicate_all_records();
  CO_RETURN_IF_ERROR(check_no_failures(failures, "upload", "repaired"));
  CO_RETURN_IF_ERROR(key_records);
  CO_RETURN_IF_ERROR(all_records);
  co_return catalog.check_complete();
}

}  // namespace

Task<Result<>> run_repair(Session& session, std::optional<std::string> link, bool repairs_all,
                          bool accepts_lost_records) {
  if (link.has_value() == repairs_all) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "repair requires either LINK or --all; see --help");
  }
  if (repairs_all) co_return co_await repair_catalog(session, accepts_lost_records);
  CO_ASSIGN_OR_RETURN(const LinkPath location, co_await resolve_location(session, *link));
  co_return co_await repair_upload(session, location, session.get_report().get_output());
}

}  // namespace larkspur::client_app
