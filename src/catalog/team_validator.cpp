#include "catalog/team_validator.hpp"

#include "catalog/tree_extension.hpp"
#include "core/hash.hpp"

namespace larkspur {
namespace {

constexpr size_t kMaxConcurrentComparisonCount = 16;

// Unlike a Job, it does not wait for minutes for a chunk that a writer may never have stored.
class SingleAttemptSource final : public ChunkSource {
 public:
  explicit SingleAttemptSource(Job& job) : job_(job) {}

  Task<Result<Payload>> fetch_chunk(ChunkAddress address) override {
    return job_.get_client().fetch_chunk(address);
  }
  Task<Result<>> restore_chunk(ChunkAddress address, Payload chunk) override {
    return job_.restore_chunk(address, std::move(chunk));
  }

 private:
  Job& job_;
};

Digest compute_replacement_id(const Replacement& replacement) {
  return compute_sha256({replacement.first, " ", replacement.second});
}

Result<ExtensionResults> read_results(const std::vector<Replacement>& replacements,
                                      sqlite::Database& database) {
  ExtensionResults results;
  for (const Replacement& replacement : replacements) {
    ASSIGN_OR_RETURN(const auto value,
                     database.query_integer("SELECT is_extension FROM compared_links WHERE id = ?",
                                            {compute_replacement_id(replacement)}));
    if (value) results[replacement] = *value != 0;
  }
  return results;
}

}  // namespace

void TeamValidator::add_records(Job& job, const std::map<ChunkAddress, std::string>& records,
                                const std::set<ChunkAddress>& verified_addresses) {
  const Session& session = job.get_session();
  for (const auto& [address, value] : records) {
    auto record =
        verified_addresses.contains(address)
            ? parse_message<wire::TeamRecord>(value)
            : verify_team_record(session.get_codec(), session.get_team()->get_id(), value);
    if (record) encrypted_records_.emplace(address, *std::move(record));
  }
}

Result<> TeamValidator::decrypt_records(const Team& team) {
  for (; !encrypted_records_.empty(); encrypted_records_.erase(encrypted_records_.begin())) {
    const auto& [address, record] = *encrypted_records_.begin();
    if (record.generation() > get_generation(team.get_roster()) &&
        record.sequence() > team.get_roster().version())
      return make_error(ErrorCode::kLedgerUnavailable, "the home lacks the team's current roster");
    auto entry = decrypt_team_entry(team, record);
    if (!entry && entry.error().code == ErrorCode::kUnsupportedVersion &&
        record.role() == wire::TEAM_ROLE_OWNER)
      return std::unexpected(entry.error());
    TeamEntry& item = entries_[record.sequence()];
    item.addresses.insert(address);
    item.role = record.role();
    item.member_number = record.member_number();
    item.entry = std::move(entry);
    is_index_current_ = false;
  }
  return {};
}

Task<Result<>> TeamValidator::update_index(Job& job, CatalogIndex& index) {
  CO_RETURN_IF_ERROR(decrypt_records(*job.get_session().get_team()));
  while (!is_index_current_) {
    TeamReplay replay(job.get_secret(), entries_, results_);
    CO_RETURN_IF_ERROR(co_await add_results(job, replay.assumptions));
    is_index_current_ = std::ranges::all_of(
        replay.assumptions,
        [&](const Replacement& replacement) { return results_.at(replacement).value_or(false); });
    if (!is_index_current_) continue;
    index = std::move(replay.index);
    undecided_addresses_ = std::move(replay.undecided_addresses);
    rejected_authors_ = std::move(replay.rejected_authors);
  }
  co_return {};
}

void TeamValidator::retry_undecided_records() {
  if (std::erase_if(results_, [](const auto& item) { return !item.second.has_value(); }) > 0)
    is_index_current_ = false;
}

Task<Result<>> TeamValidator::check_writer_entry(Job& job, wire::CatalogEntry entry) {
  entry.set_revision(std::numeric_limits<int64_t>::max());
  if (!entry.replaced_link().empty()) {
    const Replacement replacement{entry.replaced_link(), entry.link()};
    CO_RETURN_IF_ERROR(co_await add_results(job, {replacement}));
    if (!results_.at(replacement).has_value()) {
      co_return make_error(ErrorCode::kUnavailable,
                           "no node supplies the project's new manifest; the same command resumes");
    }
  }
  TeamReplay replay(job.get_secret(), entries_, results_);
  CO_RETURN_IF_ERROR(replay.add_writer_entry({}, entry));
  if (const auto listed = replay.index.find_link(entry.link());
      listed && listed->name() != entry.name())
    job.log_warning("the team has another upload '{}', so this one is '{}'", entry.name(),
                    listed->name());
  co_return {};
}

Task<Result<>> TeamValidator::add_results(Job& job, std::vector<Replacement> replacements) {
  if (replacements.empty()) co_return {};
  CO_ASSIGN_OR_RETURN(
      const ExtensionResults stored,
      co_await job.get_state().run_query(std::bind_front(read_results, replacements)));
  SingleAttemptSource source(job);
  ArchiveReader reader(job.get_loop(), source);
  TaskScope comparisons(job.get_loop());
  for (const Replacement& replacement : replacements) {
    if (const auto result = stored.find(replacement); result != stored.end()) {
      results_[replacement] = result->second;
      continue;
    }
    co_await comparisons.wait_until_fewer_than(kMaxConcurrentComparisonCount);
    comparisons.spawn(compare_manifests(job, reader, replacement));
  }
  co_await comparisons.wait_for_all();
  co_return {};
}

Task<> TeamValidator::compare_manifests(Job& job, ArchiveReader& reader, Replacement replacement) {
  const auto earlier_link = Link::from_text(replacement.first);
  const auto link = Link::from_text(replacement.second);
  Result<bool> result = false;
  if (earlier_link && link) result = co_await is_tree_extension(reader, *earlier_link, *link);
  results_[replacement] = result ? std::optional(*result) : std::nullopt;
  if (!result) co_return;
  job.get_state().submit_mutation([id = compute_replacement_id(replacement),
                                   is_extension = *result](sqlite::Database& database) {
    return database.execute("INSERT OR IGNORE INTO compared_links VALUES (?, ?)",
                            {id, is_extension});
  });
}

}  // namespace larkspur
