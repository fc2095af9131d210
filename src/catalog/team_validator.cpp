#include "catalog/team_validator.hpp"

#include <ranges>

#include "catalog/tree_extension.hpp"
#include "core/hash.hpp"
#include "rpc/team_rpc.hpp"

namespace larkspur {
namespace {

constexpr size_t kMaxConcurrentComparisonCount = 16;
constexpr size_t kCachedChunkCount = 2 * kMaxConcurrentComparisonCount;

// The chunks of one comparison. Unlike a Job, it does not wait for minutes for one that a writer
// may never have stored.
class ComparisonSource final : public ChunkSource {
 public:
  ComparisonSource(Job& job, ResultCache<ChunkAddress, Payload>& cache,
                   const std::set<ChunkAddress>& absent_addresses)
      : job_(job), cache_(cache), absent_addresses_(absent_addresses) {}

  Task<Result<Payload>> fetch_chunk(ChunkAddress address) override {
    if (absent_addresses_.contains(address))
      co_return make_error(ErrorCode::kUnavailable, "chunk {} was withheld", address.to_hex());
    Result<Payload> chunk =
        co_await cache_.read_value(address, job_.get_client().fetch_chunk(address));
    if (!chunk) missing_addresses_.insert(address);
    co_return chunk;
  }
  Task<Result<>> restore_chunk(ChunkAddress address, Payload chunk) override {
    return job_.restore_chunk(address, std::move(chunk));
  }

  const std::set<ChunkAddress>& get_missing_addresses() const { return missing_addresses_; }

 private:
  Job& job_;
  ResultCache<ChunkAddress, Payload>& cache_;
  const std::set<ChunkAddress>& absent_addresses_;
  std::set<ChunkAddress> missing_addresses_;
};

Digest compute_replacement_id(const Replacement& replacement) {
  std::string absent_bytes;
  for (const ChunkAddress& address : replacement.absent_addresses)
    absent_bytes += address.get_view();
  return compute_sha256({replacement.earlier_link, " ", replacement.link, absent_bytes});
}

Result<ExtensionResults> read_results(const std::vector<Replacement>& replacements,
                                      sqlite::Database& database) {
  ExtensionResults results;
  for (const Replacement& replacement : replacements) {
    ASSIGN_OR_RETURN(const auto value,
                     database.query_integer("SELECT is_extension FROM compared_links WHERE id = ?",
                                            {compute_replacement_id(replacement)}));
    if (value) results[replacement] = {*value != 0};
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
    item.absence = record.absence();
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
        [&](const Replacement& replacement) { return results_.at(replacement).is_extension; });
    if (!is_index_current_) continue;
    index = std::move(replay.index);
    undecided_records_ = std::move(replay.undecided_records);
    rejected_authors_ = std::move(replay.rejected_authors);
  }
  co_return {};
}

void TeamValidator::retry_undecided_records() {
  const auto is_undecided = [](const auto& item) { return !item.second.missing_addresses.empty(); };
  if (std::erase_if(results_, is_undecided) > 0) is_index_current_ = false;
  taken_chunks_.clear();
}

std::vector<wire::ChunkAbsence> TeamValidator::take_missing_chunks() {
  std::vector<wire::ChunkAbsence> claims;
  for (const auto& [record_address, record] : undecided_records_) {
    for (const ChunkAddress& address : record.missing_addresses) {
      if (!taken_chunks_.emplace(record.sequence, address).second) continue;
      if (claims.empty() || claims.back().sequence() != record.sequence ||
          claims.back().addresses_size() == kMaxAbsentChunkCount)
        claims.emplace_back().set_sequence(record.sequence);
      claims.back().add_addresses(address.to_bytes());
    }
  }
  return claims;
}

std::set<ChunkAddress> TeamValidator::list_undecided_addresses() const {
  const auto addresses = std::views::keys(undecided_records_);
  return {addresses.begin(), addresses.end()};
}

Task<Result<>> TeamValidator::check_writer_entry(Job& job, wire::CatalogEntry entry) {
  entry.set_revision(std::numeric_limits<int64_t>::max());
  if (!entry.replaced_link().empty()) {
    const Replacement replacement{entry.replaced_link(), entry.link()};
    CO_RETURN_IF_ERROR(co_await add_results(job, {replacement}));
    if (!results_.at(replacement).missing_addresses.empty()) {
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
  ChunkCache cache(job.get_loop(), kCachedChunkCount);
  TaskScope comparisons(job.get_loop());
  for (const Replacement& replacement : replacements) {
    if (const auto result = stored.find(replacement); result != stored.end()) {
      results_[replacement] = result->second;
      continue;
    }
    co_await comparisons.wait_until_fewer_than(kMaxConcurrentComparisonCount);
    comparisons.spawn(compare_manifests(job, cache, replacement));
  }
  co_await comparisons.wait_for_all();
  co_return {};
}

Task<> TeamValidator::compare_manifests(Job& job, ChunkCache& cache, Replacement replacement) {
  const auto earlier_link = Link::from_text(replacement.earlier_link);
  const auto link = Link::from_text(replacement.link);
  ComparisonSource source(job, cache, replacement.absent_addresses);
  ArchiveReader reader(job.get_loop(), source);
  Result<bool> result = false;
  if (earlier_link && link) result = co_await is_tree_extension(reader, *earlier_link, *link);
  const bool is_extension = result.value_or(false);
  // Also an invalid manifest may be valid with the missing chunks, if its mirror is a forgery.
  if (!is_extension && !source.get_missing_addresses().empty()) {
    results_[replacement] = {false, source.get_missing_addresses()};
    co_return;
  }
  results_[replacement] = {is_extension};
  // A later release may read it.
  if (!result && result.error().code == ErrorCode::kUnsupportedVersion) co_return;
  job.get_state().submit_mutation(
      [id = compute_replacement_id(replacement), is_extension](sqlite::Database& database) {
        return database.execute("INSERT OR IGNORE INTO compared_links VALUES (?, ?)",
                                {id, is_extension});
      });
}

}  // namespace larkspur
