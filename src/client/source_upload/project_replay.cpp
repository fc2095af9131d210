#include "client/source_upload/project_replay.hpp"

#include "client/archive/graft.hpp"
#include "client/source_upload/upload_destination.hpp"
#include "client/source_upload/upload_sinks.hpp"

namespace larkspur {
namespace {

// Keeps variant 0 of the chunks that follow the data, among which is the root of the manifest.
class RootKeepingSink final : public ChunkSink {
 public:
  explicit RootKeepingSink(ChunkSink& sink) : sink_(sink) {}

  Task<Semaphore::Permit> reserve_chunk() override { return sink_.reserve_chunk(); }
  void end_input() override { has_input_ended_ = true; }

  Task<Result<ChunkReference>> store_chunk(ChunkAddress address, Payload chunk,
                                           ReferenceCallback on_paid) override {
    const bool is_kept = has_input_ended_;
    const auto reference = co_await sink_.store_chunk(address, chunk, std::move(on_paid));
    if (reference && is_kept) chunks_[reference->address] = chunk;
    co_return reference;
  }

  Result<Entry> decrypt_root(const Link& link) const {
    return decrypt_entry(link.record, chunks_.at(link.record.chunk.address).get_bytes());
  }

 private:
  ChunkSink& sink_;
  bool has_input_ended_ = false;
  std::map<ChunkAddress, Payload> chunks_;
};

// Returns the entries whose links have `size` bytes more than those that they replaced.
std::vector<wire::CatalogEntry> list_additions(const CatalogIndex& index, uint64_t size) {
  std::vector<wire::CatalogEntry> additions;
  for (const auto& [link, entry] : index.get_first_entries()) {
    const auto replaced = index.find_entry(entry.replaced_link());
    if (entry.size() == (replaced ? replaced->size() : 0) + size) additions.push_back(entry);
  }
  return additions;
}

// Returns the times that `addition` may have given its root, so that its link differs from those of
// earlier projects with the same content.
std::set<int64_t> list_root_times(const CatalogIndex& index, const wire::CatalogEntry& addition) {
  const auto find_current_link = [&](const std::string& link) {
    return index.find_link(link).value_or(wire::CatalogEntry()).link();
  };
  std::multiset<std::string> project_links;
  for (const auto& [link, entry] : index.get_first_entries()) {
    if (entry.revision() < addition.revision() && entry.size() == addition.size()) {
      project_links.insert(find_current_link(link));
    }
  }
  std::set<int64_t> times;
  for (const auto& [link, entry] : index.get_first_entries()) {
    if (entry.revision() >= addition.revision() || !project_links.contains(find_current_link(link)))
      continue;
    for (int64_t offset = 0; offset < std::ssize(project_links); ++offset) {
      times.insert(entry.unix_time_s() + offset);
    }
  }
  return times;
}

Task<Result<bool>> restore_addition(Job& job, const CatalogIndex& index,
                                    const wire::CatalogEntry& addition, std::string directory_path,
                                    Entry root, std::shared_ptr<ParityAudit> parity_audit) {
  CO_ASSIGN_OR_RETURN(const Link link, Link::from_text(addition.link()));
  std::optional<Link> replaced_link;
  if (!addition.replaced_link().empty()) {
    CO_ASSIGN_OR_RETURN(replaced_link, Link::from_text(addition.replaced_link()));
  }
  CO_ASSIGN_OR_RETURN(GraftPoint point,
                      co_await GraftPoint::open(job.get_reader(), replaced_link, addition.name(),
                                                std::move(directory_path)));
  point.set_parity_audit(std::move(parity_audit));
  const CipherKey key = job.get_secret().derive_archive_key();
  CO_ASSIGN_OR_RETURN(bool is_restored, co_await point.restore_addition(key, root, link));
  for (const int64_t time_s : list_root_times(index, addition)) {
    if (is_restored) break;
    point.set_root_time({time_s});
    CO_ASSIGN_OR_RETURN(is_restored, co_await point.restore_addition(key, root, link));
  }
  co_return is_restored;
}

}  // namespace

Task<Result<>> replay_addition(Job& job, const CatalogIndex& index, const Source& source,
                               const std::string& project_path) {
  std::vector<wire::CatalogEntry> additions = list_additions(index, source.get_size());
  if (!source.snapshot || additions.empty()) co_return {};
  // GraftPoint::label_entry adds no bytes.
  std::ranges::move(list_additions(index, 0), std::back_inserter(additions));
  CO_ASSIGN_OR_RETURN(const auto variants, co_await load_variant_policy(job));
  CountingSink counter(job, variants, 0);
  RootKeepingSink sink(counter);
  job.get_progress().start_phase("counting", source.get_size());
  const WriteContext context{job.get_loop(), sink, job.get_secret().derive_archive_key(),
                             job.get_progress().get_callback()};
  const Result<Link> link = co_await write_tree(context, *source.snapshot);
  if (counter.get_unpaid_count() > 0) co_return {};
  if (!link) co_return std::unexpected(link.error());
  CO_ASSIGN_OR_RETURN(Entry root, sink.decrypt_root(*link));
  root.metadata.name = source.name;
  const std::string directory_path =
      project_path.substr(std::min(project_path.find('/'), project_path.size()));
  const auto parity_audit = create_parity_audit(job, source.snapshot->get_root());
  for (const wire::CatalogEntry& addition : additions) {
    const Result<bool> result =
        co_await restore_addition(job, index, addition, directory_path, root, parity_audit);
    // The addition of another source may have a lost predecessor, or a file at this path.
    if (result || is_missing_chunk(result.error().code) ||
        result.error().code == ErrorCode::kAlreadyExists)
      continue;
    co_return std::unexpected(result.error());
  }
  co_return {};
}

}  // namespace larkspur
