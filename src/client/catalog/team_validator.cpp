#include "client/catalog/team_validator.hpp"

#include <ranges>

#include "client/catalog/tree_extension.hpp"
#include "common/core/hash.hpp"
#include "common/rpc/team_rpc.hpp"

namespace larkspur {
namespace {

constexpr size_t kMaxConcurrentComparisonCount = 16;
constexpr Duration kConfirmationTimeout = 5s;
constexpr size_t kCachedChunkCount = 2 * kMaxConcurrentComparisonCount;

// The chunks of all comparisons. Unlike a Job, it does not wait for minutes for one that a writer
// may never have stored, and the wait in an outage does not grow with the number of records.
class ManifestFetcher {
 public:
  explicit ManifestFetcher(Job& job) : job_(job), cache_(job.get_loop(), kCachedChunkCount) {}

  Task<Result<Payload>> fetch_chunk(ChunkAddress address) {
    if (outage_) co_return std::unexpected(*outage_);
    const auto may_retry = [this](const Error& /*error*/) {
      return !outage_ && failure_count_ < kMaxConcurrentComparisonCount;
    };
    Result<Payload> chunk =
        co_await cache_.read_value(address, job_.get_client().fetch_chunk(address, may_retry));
    failure_count_ = chunk ? 0 : failure_count_ + 1;
    if (chunk) fetched_addresses_.insert(address);
    if (!chunk && chunk.error().code == ErrorCode::kNetworkUnreachable) outage_ = chunk.error();
    co_return chunk;
  }

  const std::set<ChunkAddress>& get_fetched_addresses() const { return fetched_addresses_; }

 private:
  Job& job_;
  std::set<ChunkAddress> fetched_addresses_;
  ResultCache<ChunkAddress, Payload> cache_;
  size_t failure_count_ = 0;  // Since the last success.
  std::optional<Error> outage_;
};

// The chunks of one side of a comparison.
class ComparisonSource final : public ChunkSource {
 public:
  // A chunk of `skipped_addresses` fails with `skip_code`, and is not requested.
  ComparisonSource(Job& job, ManifestFetcher& fetcher,
                   const std::set<ChunkAddress>& skipped_addresses, ErrorCode skip_code)
      : job_(job),
        fetcher_(fetcher),
        skipped_addresses_(skipped_addresses),
        skip_code_(skip_code) {}

  Task<Result<Payload>> fetch_chunk(ChunkAddress address) override {
    if (skipped_addresses_.contains(address))
      co_return make_error(skip_code_, "the network lacks chunk {}", address.to_hex());
    Result<Payload> chunk = co_await fetcher_.fetch_chunk(address);
    has_failure_ |= !chunk;
    if (!chunk && is_missing_chunk(chunk.error().code)) missing_addresses_.insert(address);
    co_return chunk;
  }
  Task<Result<>> restore_chunk(ChunkAddress address, Payload chunk) override {
    missing_addresses_.erase(address);
    return job_.restore_chunk(address, std::move(chunk));
  }

  bool has_failure() const { return has_failure_; }
  const std::set<ChunkAddress>& get_missing_addresses() const { return missing_addresses_; }

 private:
  Job& job_;
  ManifestFetcher& fetcher_;
  const std::set<ChunkAddress>& skipped_addresses_;
  ErrorCode skip_code_;
  bool has_failure_ = false;
  std::set<ChunkAddress> missing_addresses_;
};

Digest compute_replacement_id(const Replacement& replacement) {
  // The results of release 0.4.0 lack the prefix, and applied the attestations to both links.
  std::string absent_bytes = replacement.absent_addresses.empty() ? "" : "later link";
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

// The ledger attests no chunk as absent once it has seen a copy. If this fails, its next census
// looks for them.
Task<Result<>> confirm_manifest(Job& job, std::set<ChunkAddress> addresses) {
  while (!addresses.empty()) {
    wire::AttestAbsenceRequest request;
    while (!addresses.empty() && request.absence().addresses_size() < kMaxAbsentChunkCount)
      request.mutable_absence()->add_addresses(
          addresses.extract(addresses.begin()).value().to_bytes());
    CO_RETURN_IF_ERROR(co_await job.get_session().get_ledger().call(request, kConfirmationTimeout));
  }
  co_return {};
}

// Returns the records and chunks whose loss an owner has accepted.
std::set<ChunkAddress> list_lost_addresses(const TeamEntries& entries) {
  std::set<ChunkAddress> addresses;
  for (const TeamEntry& item : std::views::values(entries)) {
    if (item.role != wire::TEAM_ROLE_OWNER || !item.entry) continue;
    if (const auto address = ChunkAddress::from_bytes(item.entry->lost_record_address()))
      addresses.insert(*address);
  }
  return addresses;
}

}  // namespace

struct TeamValidator::Round {
  Job& job;
  std::set<ChunkAddress> lost_addresses;
  ManifestFetcher fetcher{job};
};

void TeamValidator::add_records(Job& job, const std::map<ChunkAddress, std::string>& records,
                                const std::set<ChunkAddress>& verified_addresses) {
  const Session& session = job.get_session();
  for (const auto& [address, value] : records) {
    auto record =
        verified_addresses.contains(address)
            ? parse_message<wire::TeamRecord>(value)
            : verify_team_record(session.get_codec(), session.get_team()->get_id(), value);
    if (!record) continue;
    if (record->sequence() > latest_record_.first) latest_record_ = {record->sequence(), value};
    decryption_.add_record(address, *std::move(record));
    is_index_current_ = false;
    has_unindexed_records_ = true;
  }
}

Task<Result<>> TeamValidator::update_index(Job& job, std::shared_ptr<CatalogIndex>& index) {
  CO_ASSIGN_OR_RETURN(const bool has_changed,
                      decryption_.decrypt_records(*job.get_session().get_team()));
  if (has_changed) is_index_current_ = false;
  if (is_index_current_) co_return {};
  Round round{job, list_lost_addresses(decryption_.get_entries())};
  while (!is_index_current_) {
    TeamReplay replay(job.get_secret(), decryption_.get_entries(), results_);
    CO_RETURN_IF_ERROR(co_await add_results(round, replay.assumptions));
    is_index_current_ = std::ranges::all_of(
        replay.assumptions,
        [&](const Replacement& replacement) { return results_.at(replacement).is_extension; });
    if (!is_index_current_) continue;
    index = std::make_shared<CatalogIndex>(std::move(replay.index));
    has_unindexed_records_ = false;
    undecided_records_ = std::move(replay.undecided_records);
    record_counts_ = std::move(replay.record_counts);
  }
  co_return {};
}

void TeamValidator::retry_undecided_records() {
  if (std::erase_if(results_, [](const auto& item) { return item.second.is_undecided; }) > 0)
    is_index_current_ = false;
}

void TeamValidator::revalidate_accepted_records() {
  std::erase_if(results_, [](const auto& item) { return item.second.is_extension; });
  trusts_stored_extensions_ = false;
  is_index_current_ = false;
}

std::vector<wire::ChunkAbsence> TeamValidator::take_missing_chunks() {
  std::vector<wire::ChunkAbsence> claims;
  for (const bool is_deferred : {false, true}) {
    for (const UndecidedRecord& record : std::views::values(undecided_records_)) {
      if (record.is_deferred != is_deferred) continue;
      for (const ChunkAddress& address : record.result.missing_addresses) {
        if (!taken_chunks_.emplace(record.sequence, address).second) continue;
        if (claims.empty() || claims.back().sequence() != record.sequence ||
            claims.back().addresses_size() == kMaxAbsentChunkCount)
          claims.emplace_back().set_sequence(record.sequence);
        claims.back().add_addresses(address.to_bytes());
      }
    }
  }
  return claims;
}

RecordCounts TeamValidator::count_records(uint32_t member_number) const {
  const auto counts = record_counts_.find(member_number);
  return counts == record_counts_.end() ? RecordCounts() : counts->second;
}

Task<Result<>> TeamValidator::check_writer_entry(Job& job, wire::CatalogEntry entry) {
  entry.set_revision(std::numeric_limits<int64_t>::max());
  if (!entry.replaced_link().empty()) {
    const Replacement replacement{entry.replaced_link(), entry.link()};
    Round round{job, list_lost_addresses(decryption_.get_entries())};
    CO_RETURN_IF_ERROR(co_await add_results(round, {replacement}));
    if (results_.at(replacement).is_undecided) {
      co_return make_error(ErrorCode::kUnavailable,
                           "no node supplies the project's new manifest; the same command resumes");
    }
    std::ignore = co_await confirm_manifest(job, round.fetcher.get_fetched_addresses());
  }
  TeamReplay replay(job.get_secret(), decryption_.get_entries(), results_);
  CO_RETURN_IF_ERROR(replay.add_new_writer_entry(entry));
  if (const auto listed = replay.index.find_link(entry.link());
      listed && listed->name() != entry.name())
    job.log_warning("the team has another upload '{}', so this one is '{}'", entry.name(),
                    listed->name());
  co_return {};
}

Task<Result<>> TeamValidator::add_results(Round& round, std::vector<Replacement> replacements) {
  if (replacements.empty()) co_return {};
  CO_ASSIGN_OR_RETURN(
      const ExtensionResults stored,
      co_await round.job.get_state().run_query(std::bind_front(read_results, replacements)));
  TaskScope comparisons(round.job.get_loop());
  for (const Replacement& replacement : replacements) {
    if (const auto result = stored.find(replacement);
        result != stored.end() && (trusts_stored_extensions_ || !result->second.is_extension)) {
      results_[replacement] = result->second;
      continue;
    }
    co_await comparisons.wait_until_fewer_than(kMaxConcurrentComparisonCount);
    comparisons.spawn(compare_manifests(round, replacement));
  }
  co_await comparisons.wait_for_all();
  if (trusts_stored_extensions_) co_return {};
  std::set<std::string_view> replaced_links;
  for (const TeamEntry& item : std::views::values(decryption_.get_entries())) {
    if (item.entry) replaced_links.insert(item.entry->replaced_link());
  }
  // Without a successor, the detachment of a valid version would take cards from its project.
  for (const auto& [replacement, result] : stored) {
    if (!replaced_links.contains(replacement.link) &&
        results_.at(replacement).missing_earlier_addresses.empty())
      results_[replacement] = result;
  }
  co_return {};
}

Task<> TeamValidator::compare_manifests(Round& round, Replacement replacement) {
  Job& job = round.job;
  const auto earlier_link = Link::from_text(replacement.earlier_link);
  const auto link = Link::from_text(replacement.link);
  // The loss of an earlier chunk is not the writer's fault, so no attestation applies to it.
  ComparisonSource earlier_source(job, round.fetcher, round.lost_addresses, ErrorCode::kNotFound);
  ComparisonSource source(job, round.fetcher, replacement.absent_addresses,
                          ErrorCode::kUnavailable);
  ArchiveReader earlier_reader(job.get_loop(), earlier_source);
  ArchiveReader reader(job.get_loop(), source);
  Result<bool> result = false;
  if (earlier_link && link)
    result = co_await is_tree_extension(earlier_reader, *earlier_link, reader, *link);
  const bool is_extension = result.value_or(false);
  // Also an invalid manifest may be valid with the missing chunks, if its mirror is a forgery.
  if (!is_extension && (earlier_source.has_failure() || source.has_failure())) {
    results_[replacement] = {false, true, source.get_missing_addresses(),
                             earlier_source.get_missing_addresses()};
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
