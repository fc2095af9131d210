#include "ledger/log/term_replicator.hpp"

#include <spdlog/spdlog.h>

#include "common/core/async.hpp"
#include "common/core/backoff.hpp"
#include "ledger/log/recovery.hpp"

namespace larkspur::ledger_log {
namespace {

// Transactions within this time share one read of the outbox, and one request to each replica.
constexpr Duration kGroupCommitInterval = 4ms;
constexpr size_t kMaxInFlightSize = kMiB;
// What a request counts at least. The pipeline then fills only at a round trip of over 500 ms.
constexpr size_t kMinRequestSize = kMaxInFlightSize / 128;
constexpr size_t kMaxCommittedCacheSize = 2 * kMiB;
constexpr size_t kMaxCacheSize = 4 * kMaxCommittedCacheSize;

}  // namespace

TermReplicator::TermReplicator(WriterContext& context, const LogSummary& outbox)
    : context_(context),
      term_(outbox.term),
      control_(outbox.control),
      tracker_(control_),
      cache_{outbox.last},
      cached_size_(outbox.last.get_encoded_size()),
      load_requested_(context.loop),
      pipelines_changed_(context.loop),
      repairs_(context.loop),
      learner_scope_(context.loop),
      scope_(context.loop) {
  scope_.spawn(follow_outbox());
  scope_.spawn(scrub_outbox());
  for (const Replica& replica : control_.replicas) scope_.spawn(follow_replica(replica));
  for (const Replica& replica : control_.dropped) {
    if (!has_replica(control_.replicas, replica.key)) scope_.spawn(retire_replica(replica));
  }
}

void TermReplicator::request_entries(Index index) {
  if (index <= cache_.back().index) return;
  is_load_requested_ = true;
  load_requested_.notify_all();
}

uint64_t TermReplicator::request_round() {
  request_entries(kMaxIndex);
  return ++requested_round_;
}

void TermReplicator::set_learner(const std::optional<Replica>& learner) {
  if (learner == learner_) return;
  learner_scope_.cancel_all();
  learner_ = learner;
  learner_index_ = 0;
  if (learner) learner_scope_.spawn(follow_replica(*learner));
}

bool TermReplicator::has_learner_caught_up() const {
  return learner_index_ >= cache_.front().index;
}

const LogEntry* TermReplicator::find_cached_entry(Index index) const {
  const auto found = std::ranges::lower_bound(cache_, index, {}, &LogEntry::index);
  return found != cache_.end() && found->index == index ? &*found : nullptr;
}

Task<> TermReplicator::follow_outbox() {
  // Restarted replicas may answer before the voters do.
  const TimePoint first_check_time = context_.loop.get_time() + kHeartbeatInterval;
  while (!is_stopped_) {
    co_await wait_until(context_.loop, load_requested_, kHeartbeatInterval,
                        [this] { return is_load_requested_; });
    const TimePoint start_time = context_.loop.get_time();
    is_load_requested_ = false;
    // The next iteration repeats it.
    std::ignore = co_await load_entries();
    if (start_time >= first_check_time && tracker_.needs_election())
      stop("too many replicas have restarted");
    const Duration elapsed = context_.loop.get_time() - start_time;
    if (elapsed < kGroupCommitInterval)
      co_await sleep_for(context_.loop, kGroupCommitInterval - elapsed);
  }
}

Task<Result<>> TermReplicator::load_entries() {
  while (cached_size_ > kMaxCommittedCacheSize &&
         cache_.front().index < tracker_.get_commit_index()) {
    cached_size_ -= cache_.front().get_encoded_size();
    cache_.pop_front();
  }
  if (cached_size_ >= kMaxCacheSize) co_return make_busy_error("too many entries are uncommitted");
  const uint64_t round = requested_round_;
  CO_ASSIGN_OR_RETURN(auto entries, co_await read_outbox(cache_.back().index, kMaxInFlightSize));
  if (entries.empty() && round == started_round_) co_return {};
  for (LogEntry& entry : entries) {
    cached_size_ += entry.get_encoded_size();
    cache_.push_back(std::move(entry));
  }
  started_round_ = round;
  pipelines_changed_.notify_all();
  co_return {};
}

Task<Result<std::vector<LogEntry>>> TermReplicator::read_entries(Index after_index) {
  std::vector<LogEntry> entries;
  if (after_index + 1 < cache_.front().index) {
    CO_ASSIGN_OR_RETURN(entries, co_await read_outbox(after_index, kMaxBatchSize));
    std::erase_if(entries,
                  [&](const LogEntry& entry) { return entry.index >= cache_.front().index; });
    if (!entries.empty()) co_return entries;
  }
  size_t size = 0;
  for (auto entry = std::ranges::upper_bound(cache_, after_index, {}, &LogEntry::index);
       entry != cache_.end(); ++entry) {
    size += entry->get_encoded_size();
    if (size > kMaxBatchSize && !entries.empty()) break;
    entries.push_back(*entry);
  }
  co_return entries;
}

Task<Result<std::vector<LogEntry>>> TermReplicator::read_outbox(Index after_index,
                                                                size_t max_size) {
  const auto read = [=](LogTable& table) { return table.read_entries(after_index, max_size); };
  CO_ASSIGN_OR_RETURN(EntryBatch batch, co_await query_outbox(LogAccess::kRead, read));
  const Index index = batch.damaged_index;
  if (index == 0 || !batch.entries.empty()) co_return std::move(batch.entries);
  for (const Replica& replica : control_.replicas) {
    const auto copy =
        co_await context_.client.fetch_entries(replica, context_.codec, term_, index - 1);
    if (!copy || copy->entries.empty() || copy->entries.front().index != index) continue;
    const auto repair = [entry = copy->entries.front()](LogTable& table) {
      return table.repair_entry(entry);
    };
    CO_ASSIGN_OR_RETURN(const bool is_repaired, co_await query_outbox(LogAccess::kWrite, repair));
    if (!is_repaired) continue;
    spdlog::warn("log entry {} was damaged in the database, and is replaced with that of {}", index,
                 replica.address.to_text());
    co_return std::vector{copy->entries.front()};
  }
  co_return make_error(
      ErrorCode::kCorruptData,
      "log entry {} is damaged in the database, and no replica that answers has it intact", index);
}

Task<> TermReplicator::scrub_outbox() {
  for (Index index = 0; !is_stopped_;) {
    co_await sleep_for(context_.loop, index == 0 ? kScrubPause : kScrubInterval);
    const auto entries = co_await read_outbox(index, kMaxBatchSize);
    if (entries) {
      index = entries->empty() ? 0 : entries->back().index;
    } else if (entries.error().code == ErrorCode::kCorruptData) {
      spdlog::error("{}", entries.error().message);
      ++index;
    }
  }
}

// After a failure, the replica's next pass reports the entry again.
Task<> TermReplicator::repair_replica(Replica replica, Index index) {
  const auto entries = co_await read_outbox(std::min(index, kMaxIndex) - 1, 0);
  if (!entries || entries->empty() || entries->front().index != index) co_return;
  wire::AppendLogRequest request;
  *request.mutable_prefix() = make_prefix(LogEntry());
  request.set_intact_entry(entries->front().to_bytes());
  std::ignore = co_await call_append(std::move(replica), std::move(request));
}

Task<Result<>> TermReplicator::append_marker(PublicKey key) {
  const uint64_t incarnation = tracker_.get_incarnation(key);
  Control control = control_;
  control.is_forced = false;
  const auto append = [control, codec = context_.codec](LogTable& table) -> Result<LogEntry> {
    ASSIGN_OR_RETURN(const LogEntry last, table.find_last_entry(kMaxIndex));
    LogEntry entry = codec.seal_control(last, last.term, last.unix_time_s, control);
    RETURN_IF_ERROR(table.append_entry(entry));
    return entry;
  };
  CO_ASSIGN_OR_RETURN(const LogEntry marker, co_await query_outbox(LogAccess::kWrite, append));
  request_entries(marker.index);
  co_await wait_until(context_.loop, pipelines_changed_, kHeartbeatInterval,
                      [&] { return cache_.back().index >= marker.index; });
  const LogEntry* cached = find_cached_entry(marker.index);
  if (cached == nullptr || *cached != marker)
    co_return make_error(ErrorCode::kUnavailable, "the outbox lacks entry {}", marker.index);
  tracker_.record_marker(key, incarnation, marker.index);
  co_return {};
}

template <typename Function, typename Output>
Task<Output> TermReplicator::query_outbox(LogAccess access, Function function) {
  using Value = std::optional<typename Output::value_type>;
  auto query = [term = term_, prefix = make_prefix(cache_.back()),
                function = std::move(function)](LogTable& table) -> Result<Value> {
    ASSIGN_OR_RETURN(const Term stored_term, table.get_term());
    ASSIGN_OR_RETURN(const bool has_cached_entries, has_prefix(table, prefix));
    if (stored_term != term || !has_cached_entries) return Value();
    ASSIGN_OR_RETURN(Value value, function(table));
    return value;
  };
  CO_ASSIGN_OR_RETURN(Value value, co_await query_store(context_.outbox, access, std::move(query)));
  if (!value) co_return stop("the database has another term, or has gone back in time");
  co_return *std::move(value);
}

Task<> TermReplicator::retire_replica(Replica replica) {
  TaskScope pipeline(context_.loop);
  while (true) {
    if (const auto response =
            co_await context_.client.call(replica, wire::PromiseLogTermRequest())) {
      const auto vote = Vote::from_response(context_.codec, replica, *response);
      if (!vote || vote->log.last.term == 0 || vote->log.control.drop_term >= control_.drop_term)
        co_return;
      if (pipeline.get_task_count() == 0) pipeline.spawn(follow_replica(replica));
    }
    co_await sleep_for(context_.loop, kHeartbeatInterval);
  }
}

Task<> TermReplicator::follow_replica(Replica replica) {
  Backoff backoff(10ms, kHeartbeatInterval / 2);
  while (!is_stopped_) {
    const TimePoint start_time = context_.loop.get_time();
    // ReplicaClient keeps the errors of its calls for the status.
    const Result<> result = co_await run_pipeline(replica);
    if (!result && result.error().code == ErrorCode::kCorruptData && !result.error().is_answer)
      context_.client.record_store_error(replica, result.error().message);
    if (context_.loop.get_time() - start_time > kHeartbeatInterval) backoff.reset();
    co_await sleep_for(context_.loop, backoff.take_delay(context_.random));
  }
}

Task<Result<>> TermReplicator::run_pipeline(Replica replica) {
  Pipeline pipeline{replica};
  CO_ASSIGN_OR_RETURN(pipeline.sent_prefix, co_await find_common_prefix(replica));
  TaskScope requests(context_.loop);
  while (pipeline.result && !is_stopped_) {
    if (tracker_.needs_marker(replica.key)) {
      CO_RETURN_IF_ERROR(co_await append_marker(replica.key));
      continue;
    }
    if (!should_send(pipeline)) {
      const Duration delay = pipeline.heartbeat_time - context_.loop.get_time();
      co_await pipelines_changed_.wait_for(delay > 0s ? delay : kHeartbeatInterval);
      continue;
    }
    CO_ASSIGN_OR_RETURN(const auto entries, co_await read_entries(pipeline.sent_prefix.index()));
    wire::AppendLogRequest request;
    *request.mutable_prefix() = pipeline.sent_prefix;
    for (const LogEntry& entry : entries) request.add_entries(entry.to_bytes());
    if (!entries.empty()) pipeline.sent_prefix = make_prefix(entries.back());
    pipeline.sent_round = started_round_;
    pipeline.sent_incarnation = get_admitted_incarnation(pipeline);
    request.set_admitted_incarnation(pipeline.sent_incarnation);
    pipeline.heartbeat_time = context_.loop.get_time() + kHeartbeatInterval;
    const size_t size = std::max(request.ByteSizeLong(), kMinRequestSize);
    pipeline.in_flight_size += size;
    requests.spawn(run_request(
        pipeline,
        send_entries(replica, std::move(request), pipeline.sent_prefix.index(), started_round_),
        size));
  }
  co_return pipeline.result;
}

Task<Result<wire::LogPrefix>> TermReplicator::find_common_prefix(Replica replica) {
  wire::AppendLogRequest request;
  *request.mutable_prefix() = make_prefix(LogEntry());
  CO_ASSIGN_OR_RETURN(const auto response, co_await call_append(replica, std::move(request)));
  const wire::LogReplicaState& state = response.state();
  // As after the rollback of a virtual machine together with its memory.
  if (state.last_term() == term_ && state.last_index() > cache_.back().index)
    co_return stop("a replica has entries that this process has not sent");
  Index index = std::min(state.last_index(), cache_.back().index);
  if (state.last_term() != term_) {
    CO_ASSIGN_OR_RETURN(
        index, co_await find_common_index(context_.loop, context_.make_outbox_prefix_reader(),
                                          context_.client.make_prefix_reader(replica), index));
    if (!control_.is_forced && has_replica(control_.replicas, replica.key))
      CO_RETURN_IF_ERROR(co_await detect_undone_restore(replica, state, index));
  }
  co_return co_await query_outbox(LogAccess::kRead,
                                  [index](LogTable& table) { return read_prefix(table, index); });
}

Task<Result<>> TermReplicator::detect_undone_restore(Replica replica, wire::LogReplicaState state,
                                                     Index common_index) {
  const Term last_term = state.last_term();
  if (common_index == state.last_index() || last_term < kForcedTermStep ||
      context_.undone_terms.contains(last_term))
    co_return {};
  // The search took several reads, between which either log may have been replaced.
  const PrefixReader read_replica_prefix = context_.client.make_prefix_reader(replica);
  CO_ASSIGN_OR_RETURN(const wire::LogPrefix branch, co_await read_replica_prefix(common_index + 1));
  CO_ASSIGN_OR_RETURN(const auto current,
                      co_await context_.client.call(replica, wire::PromiseLogTermRequest()));
  if (current.state().incarnation() != state.incarnation() ||
      current.state().last_hash() != state.last_hash())
    co_return make_busy_error("the replica's log has changed during its comparison");
  const auto mark_incomplete = [=](LogTable& table) -> Result<bool> {
    ASSIGN_OR_RETURN(const bool has_branch, has_prefix(table, branch));
    if (has_branch) return make_busy_error("the outbox has changed during its comparison");
    ASSIGN_OR_RETURN(const LogEntry common, table.find_last_entry(common_index));
    if (last_term < common.term + kForcedTermStep) return false;
    RETURN_IF_ERROR(table.set_incomplete(true));
    return true;
  };
  CO_ASSIGN_OR_RETURN(const bool is_incomplete,
                      co_await query_outbox(LogAccess::kWrite, mark_incomplete));
  if (!is_incomplete) co_return {};
  context_.undone_terms.insert(last_term);
  co_return stop("a replica has the history of another restore");
}

bool TermReplicator::should_send(const Pipeline& pipeline) const {
  if (pipeline.in_flight_size >= kMaxInFlightSize) return false;
  const uint64_t incarnation = get_admitted_incarnation(pipeline);
  return pipeline.sent_prefix.index() < cache_.back().index ||
         pipeline.sent_round < started_round_ ||
         (incarnation != 0 && incarnation != pipeline.sent_incarnation) ||
         (pipeline.in_flight_size == 0 && context_.loop.get_time() >= pipeline.heartbeat_time);
}

uint64_t TermReplicator::get_admitted_incarnation(const Pipeline& pipeline) const {
  const PublicKey& key = pipeline.replica.key;
  return tracker_.may_admit(key, pipeline.sent_prefix.index()) ? tracker_.get_incarnation(key) : 0;
}

Task<> TermReplicator::run_request(Pipeline& pipeline, Task<Result<>> request, size_t size) {
  if (Result<> result = co_await request; !result) pipeline.result = std::move(result);
  pipeline.in_flight_size -= size;
  pipelines_changed_.notify_all();
}

Task<Result<>> TermReplicator::send_entries(Replica replica, wire::AppendLogRequest request,
                                            Index end_index, uint64_t round) {
  CO_ASSIGN_OR_RETURN(const auto response, co_await call_append(replica, std::move(request)));
  if (!response.is_accepted())
    co_return make_error(ErrorCode::kUnavailable, "the replica has refused entry {}", end_index);
  if (replica == learner_) learner_index_ = end_index;
  tracker_.record_match(replica.key, end_index);
  if (response.state().is_admitted()) tracker_.record_round(replica.key, round);
  context_.progress.notify_all();
  co_return {};
}

Task<Result<wire::AppendLogResponse>> TermReplicator::call_append(Replica replica,
                                                                  wire::AppendLogRequest request) {
  request.set_term(term_);
  auto response = co_await context_.client.call(replica, std::move(request));
  if (context_.is_superseded(control_)) co_return stop("another replica set has been forced");
  if (!response) {
    tracker_.record_failure(replica.key);
    co_return response;
  }
  if (const Term promised_term = response->state().promised_term(); promised_term > term_) {
    const auto refusal = make_error(ErrorCode::kUnavailable, "{} has promised term {}",
                                    replica.address.to_text(), promised_term);
    tracker_.record_failure(replica.key);
    if (has_replica(control_.replicas, replica.key) && is_plausible_term(promised_term, term_))
      stop(refusal.error().message);
    co_return refusal;
  }
  tracker_.record_state(replica.key, response->state(), cache_.back().index);
  if (response->damaged_index() != 0 && repairs_.get_task_count() < kMaxReplicaCount)
    repairs_.spawn(repair_replica(replica, response->damaged_index()));
  co_return response;
}

std::unexpected<Error> TermReplicator::stop(std::string_view reason) {
  if (!std::exchange(is_stopped_, true)) spdlog::info("log term {} has ended: {}", term_, reason);
  context_.progress.notify_all();
  return make_error(ErrorCode::kUnavailable, "{}", reason);
}

}  // namespace larkspur::ledger_log
