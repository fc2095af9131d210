#include "ledger/log/election.hpp"

#include "common/core/async.hpp"
#include "ledger/log/quorum.hpp"

namespace larkspur::ledger_log {
namespace {

// Invitations wait for the first search, when the seeds may not exist yet.
constexpr Duration kFirstSeedTimeout = 3s;

Tally count_votes(const ReplicaSet& members, const std::vector<Vote>& votes) {
  Tally tally(members.size());
  for (const Vote& vote : votes) {
    if (has_replica(members, vote.replica.key)) tally.add_member(vote.state);
  }
  return tally;
}

// A quorum of empty replicas is not, since they may have been replaced and then erased.
bool is_conclusive(const ReplicaSet& members, const std::vector<Vote>& votes) {
  const Tally tally = count_votes(members, votes);
  return tally.is_quorum() && tally.excludes_commit();
}

size_t count_members(const ReplicaSet& members, const std::vector<Vote>& votes) {
  return std::ranges::count_if(
      votes, [&](const Vote& vote) { return has_replica(members, vote.replica.key); });
}

void insert_replica(ReplicaSet& replicas, const Replica& replica) {
  if (!has_replica(replicas, replica.key)) replicas.push_back(replica);
}

ReplicaSet merge_sets(ReplicaSet first, const ReplicaSet& second) {
  for (const Replica& replica : second) insert_replica(first, replica);
  return first;
}

ReplicaSet list_voters(const std::vector<Vote>& votes) {
  ReplicaSet voters;
  for (const Vote& vote : votes) voters.push_back(vote.replica);
  return voters;
}

Voters list_incarnations(const std::vector<Vote>& votes) {
  Voters voters;
  for (const Vote& vote : votes) voters[vote.replica.key] = vote.state.incarnation();
  return voters;
}

Control make_control(const Control& previous, const std::vector<Vote>& votes) {
  return {.replicas = previous.replicas,
          .spare_hosts = previous.spare_hosts,
          .voters = list_incarnations(votes),
          .dropped = previous.dropped,
          .drop_term = previous.drop_term,
          .log_id = previous.log_id};
}

Term get_max_term(Term term, const std::vector<Vote>& votes) {
  for (const Vote& vote : votes) term = std::max(term, vote.log.term);
  return term;
}

// Keeps fenced processes from taking over during a long recovery.
Task<> send_heartbeats(WriterContext& context, Replica replica, Term term) {
  wire::PromiseLogTermRequest request;
  request.set_term(term);
  while (true) {
    co_await sleep_for(context.loop, kHeartbeatInterval);
    std::ignore = co_await context.client.call(replica, request);
  }
}

std::vector<HostPort> list_all_hosts(const WriterOptions& options) {
  std::vector<HostPort> hosts = options.list_seed_hosts();
  std::ranges::copy(options.list_fallback_hosts(), std::back_inserter(hosts));
  return hosts;
}

std::unexpected<Error> make_quorum_error() {
  return make_error(ErrorCode::kUnavailable, "too few log replicas answer");
}

}  // namespace

Task<Result<LogSummary>> Elector::win_term() {
  CO_ASSIGN_OR_RETURN(Poll poll, co_await poll_replicas({}));
  if (context_.is_superseded(poll.newest.log.control)) {
    set_state(WriterState::kNoQuorum);
    co_return make_error(ErrorCode::kUnavailable,
                         "`replica force` has replaced this database's replicas in term {}, and "
                         "none of ledger.forced_log in network.json answers with that log",
                         context_.options.get_forced_term());
  }
  const ReplicaSet members = control_.replicas;
  const Tally tally = count_votes(members, poll.votes);
  if (members.empty() || (tally.is_quorum() && !tally.excludes_commit()))
    CO_RETURN_IF_ERROR(co_await confirm_hosts(poll));
  if (members.empty() && !context_.options.is_standby)
    co_return co_await create_first_set(std::move(poll));
  // Promises to a standby that cannot start its term would keep the others from taking over.
  if (context_.options.is_standby) {
    const Result<> check = co_await check_replay_loses_nothing(context_, poll.newest);
    if (!check && check.error().code == ErrorCode::kAlreadyExists) {
      set_state(WriterState::kNoQuorum);
      co_return std::unexpected(check.error());
    }
  }
  CO_RETURN_IF_ERROR(yield_to_other_writer(poll.votes));
  const Goal is_quorum = [&](const Votes& votes) {
    return count_votes(members, votes).is_quorum();
  };
  if (!tally.is_quorum()) {
    set_state(WriterState::kNoQuorum);
    co_return make_quorum_error();
  }
  const bool may_be_restore = may_have_lost_commit(poll.newest.log.control, poll.votes);
  // The writer's database may have what the replicas have lost.
  if (may_be_restore && context_.options.is_standby && !is_writer_) {
    set_state(WriterState::kNoQuorum);
    co_return make_error(
        ErrorCode::kUnavailable,
        "the replicas may have lost a confirmed entry, so this standby does not "
        "take over; start the last writer, or restart this process without --standby");
  }
  set_state(WriterState::kRecovering);
  // A process that cannot commit to its database must not fence one that can.
  CO_RETURN_IF_ERROR(co_await context_.outbox.run_transaction(
      LogAccess::kWrite, [](LogTable&) { return Result<>(); }));

  ReplicaSet targets = members;
  if (poll.newest.holder) insert_replica(targets, *poll.newest.holder);
  // A slow member with a higher promise would end each term that the others grant.
  for (const Replica& member : members) {
    const Term promised_term = context_.client.get_promised_term(member);
    if (is_plausible_term(promised_term, poll.max_term))
      poll.max_term = std::max(poll.max_term, promised_term);
  }
  // The replicas may have forgotten terms, in which another copy of the database has written.
  const Term restore_term = poll.newest.log.last.term + kForcedTermStep + restore_term_offset_;
  const Term term =
      std::max(get_max_term(poll.max_term, poll.votes) + 1, may_be_restore ? restore_term : 0);
  CO_ASSIGN_OR_RETURN(Votes votes,
                      co_await collect_promises(targets, term, is_quorum, needs_all_votes_));
  TaskScope heartbeats(context_.loop);
  for (const Vote& vote : votes) heartbeats.spawn(send_heartbeats(context_, vote.replica, term));
  CO_ASSIGN_OR_RETURN(const LogSummary outbox, co_await context_.summarize_outbox());
  CO_ASSIGN_OR_RETURN(const LogCopy source, co_await choose_copy(context_, outbox, votes));
  const Control& previous = source.log.control;
  // The replica with the log of the poll may have answered after the quorum.
  needs_all_votes_ = previous.replicas != members;
  if (needs_all_votes_)
    co_return make_error(ErrorCode::kUnavailable, "the replica set has changed in the election");

  Control control = make_control(previous, votes);
  control.is_forced = may_have_lost_commit(previous, votes);
  if (control.is_forced && term < restore_term)
    co_return make_error(ErrorCode::kUnavailable, "a replica has restarted in the election");
  control.has_surviving_majority =
      control.is_forced && !count_votes(members, votes).has_empty_majority();
  auto summary = co_await start_term(context_, source, votes, term, control);
  // Another replica may have the entry that is damaged.
  needs_all_votes_ = !summary && summary.error().code == ErrorCode::kCorruptData;
  co_return summary;
}

Task<Result<LogSummary>> Elector::change_set(Term term, ReplicaSet current, Control changed) {
  const ReplicaSet& replicas = changed.replicas;
  const Goal goal = [&](const Votes& votes) {
    return count_votes(current, votes).is_quorum() &&
           count_members(replicas, votes) >= get_majority(replicas.size());
  };
  const ReplicaSet targets = merge_sets(current, replicas);
  const Filter can_promise = [term](const Vote& vote, bool) { return vote.log.term <= term; };
  if (!goal(co_await run_round(targets, 0, can_promise, goal))) {
    co_return make_error(ErrorCode::kUnavailable,
                         "a majority of both the current and the new replica set must answer");
  }
  // With no term between the two, no other change of the set can be in progress.
  CO_ASSIGN_OR_RETURN(Votes votes, co_await collect_promises(targets, term + 1, goal, false));
  CO_ASSIGN_OR_RETURN(const LogSummary outbox, co_await context_.summarize_outbox());
  CO_ASSIGN_OR_RETURN(const LogCopy source, co_await choose_copy(context_, outbox, votes));
  if (may_have_lost_commit(source.log.control, votes)) co_return make_quorum_error();
  co_return co_await start_term(context_, source, votes, term + 1, make_control(changed, votes));
}

Task<Result<LogSummary>> Elector::force_set(ReplicaSet replicas) {
  CO_ASSIGN_OR_RETURN(Poll poll, co_await poll_replicas(replicas));
  Control control{
      .replicas = std::move(replicas), .spare_hosts = control_.spare_hosts, .is_forced = true};
  co_return co_await install_set(std::move(poll), kForcedTermStep, std::move(control));
}

Task<> Elector::repair_control_entry() {
  for (const Result<Replica>& host : co_await identify_hosts(list_all_hosts(context_.options))) {
    if (!host) continue;
    const auto response = co_await context_.client.call(*host, wire::PromiseLogTermRequest());
    if (!response) continue;
    const auto entry = LogEntry::from_bytes(response->last_control_entry());
    if (!entry || !context_.codec.open_control(*entry)) continue;
    const auto repair = [entry = *entry](LogTable& table) { return table.repair_entry(entry); };
    if (co_await query_store(context_.outbox, LogAccess::kWrite, repair) == true) co_return;
  }
}

void Elector::record_term(const LogSummary& outbox) {
  won_term_ = std::max(won_term_, outbox.term);
  control_ = outbox.control;
  is_writer_ = true;
  set_state(WriterState::kRecovering);
}

Task<Result<Elector::Poll>> Elector::poll_replicas(ReplicaSet additional) {
  CO_ASSIGN_OR_RETURN(const LogSummary outbox, co_await context_.summarize_outbox());
  Poll poll{{outbox, std::nullopt},
            {},
            std::max({outbox.term, outbox.last.term, requested_term_,
                      context_.options.get_forced_term()}),
            {},
            list_all_hosts(context_.options)};
  const Filter is_plausible = [&](const Vote& vote, bool) {
    return is_plausible_term(vote.log.term, std::max(poll.max_term, vote.log.last.term));
  };
  const Goal is_final = [&](const Votes& votes) {
    return is_conclusive(control_.replicas, votes) &&
           !context_.is_superseded(poll.newest.log.control);
  };
  const Goal is_decided = [&, waits_for_all = !additional.empty() || needs_all_votes_](
                              const Votes& votes) { return !waits_for_all && is_final(votes); };
  // Each further iteration has found a newer log, or adds the seed hosts or the other hosts.
  while (true) {
    control_ = poll.newest.log.control;
    if (!control_.replicas.empty() && state_ == WriterState::kNoReplicaSet)
      set_state(WriterState::kRecovering);
    // The first answers may be those of a minority that the writer still reaches.
    poll.votes =
        co_await run_round(merge_sets(control_.replicas, additional), 0, is_plausible, is_decided,
                           state_ == WriterState::kFenced ? kHeartbeatInterval / 2 : 0s);
    LogCopy newest = list_newest_copies(context_, outbox, poll.votes).front();
    if (context_.get_rank(newest.log) > context_.get_rank(poll.newest.log)) {
      poll.newest = std::move(newest);
      poll.max_term = std::max(poll.max_term, poll.newest.log.term);
      if (poll.newest.log.control.replicas != control_.replicas) continue;
    }
    if (is_final(poll.votes) || !co_await add_further_hosts(poll, additional)) co_return poll;
  }
}

Task<bool> Elector::add_further_hosts(Poll& poll, ReplicaSet& additional) {
  const size_t target_count = merge_sets(control_.replicas, additional).size();
  while (poll.host_list_count < 2) {
    const bool is_seed_list = poll.host_list_count++ == 0;
    const auto identified = co_await identify_hosts(
        is_seed_list ? context_.options.list_seed_hosts() : list_remaining_hosts(poll));
    if (is_seed_list) poll.seeds = identified;
    for (const Result<Replica>& host : identified) {
      if (host) insert_replica(additional, *host);
    }
    if (merge_sets(control_.replicas, additional).size() > target_count) co_return true;
  }
  co_return false;
}

Task<std::vector<Result<Replica>>> Elector::identify_hosts(std::vector<HostPort> hosts) {
  const Duration timeout =
      state_ == WriterState::kRecovering ? kFirstSeedTimeout : CallOptions().timeout;
  std::vector<Task<Result<Replica>>> calls;
  calls.reserve(hosts.size());
  for (HostPort& host : hosts)
    calls.push_back(context_.client.identify_replica(std::move(host), timeout));
  return gather(context_.loop, std::move(calls));
}

std::vector<HostPort> Elector::list_remaining_hosts(const Poll& poll) const {
  // Without a log id, the log of an abandoned upgrade could replace that of a silent seed.
  if (control_.log_id == 0 && !std::ranges::all_of(poll.seeds, &Result<Replica>::has_value))
    return {};
  const std::vector<HostPort> seed_hosts = context_.options.list_seed_hosts();
  std::vector<HostPort> hosts = context_.options.list_fallback_hosts();
  std::ranges::copy(control_.spare_hosts, std::back_inserter(hosts));
  std::erase_if(hosts,
                [&](const HostPort& host) { return std::ranges::count(seed_hosts, host) > 0; });
  return hosts;
}

Task<Result<>> Elector::confirm_hosts(const Poll& poll) {
  const WriterOptions& options = context_.options;
  if (!options.update_hosts) co_return {};
  std::vector<HostPort> addresses;
  for (const Vote& vote : poll.votes) addresses.push_back(vote.replica.address);
  co_await options.update_hosts(std::move(addresses));
  if (list_all_hosts(options) == poll.hosts) co_return {};
  co_return make_error(ErrorCode::kUnavailable, "a newer network file names other bootstrap nodes");
}

Result<> Elector::yield_to_other_writer(const Votes& votes) {
  const bool has_set = !control_.replicas.empty();
  if (has_set && (context_.loop.get_time() < preemption_deadline_ || !has_other_writer(votes))) {
    follower_.cancel_all();
    return {};
  }
  set_state(WriterState::kFenced);
  is_writer_ = false;
  if (follower_.get_task_count() == 0) follower_.spawn(follow_writer(votes));
  return make_error(ErrorCode::kUnavailable, "{}{}",
                    has_set ? "another ledger process writes it, and this one follows"
                            : "a process with --standby does not choose the first replicas",
                    follower_error_);
}

bool Elector::has_other_writer(const Votes& votes) const {
  size_t busy_count = 0;
  size_t idle_count = 0;
  for (const Vote& vote : votes) {
    const Term term = vote.log.term;
    if (term == 0 || !has_replica(control_.replicas, vote.replica.key)) continue;
    // Two processes can request one term, but only the winner writes in it.
    const bool is_other_term =
        term > won_term_ && (term > requested_term_ || term == vote.log.last.term);
    const bool is_recent = std::cmp_less(vote.state.writer_idle_ms(), kTakeoverTimeout / 1ms);
    ++(is_other_term && is_recent ? busy_count : idle_count);
  }
  return busy_count > 0 && idle_count < get_majority(control_.replicas.size());
}

Task<> Elector::follow_writer(Votes votes) {
  const Result<> result = co_await follow_log(context_, std::move(votes));
  follower_error_ = result ? "" : ", but cannot replay its entries: " + result.error().message;
}

bool Elector::may_have_lost_commit(const Control& control, Votes votes) const {
  // A voter that has run since the election of `control` has lost nothing, even if it is empty.
  for (Vote& vote : votes) {
    const auto voter = control.voters.find(vote.replica.key);
    if (voter != control.voters.end() && voter->second == vote.state.incarnation())
      vote.state.set_is_admitted(true);
  }
  const Tally tally = count_votes(control.replicas, votes);
  if (control.replicas.size() == 1 && context_.options.trusts_single_replica)
    return tally.has_empty_majority();
  if (!tally.excludes_commit()) return true;
  // Half of an even set excludes no commit of the set before it, unless a majority knows the
  // change.
  const size_t informed_count = std::ranges::count_if(votes, [&](const Vote& vote) {
    return has_replica(control.replicas, vote.replica.key) &&
           vote.log.control.replicas == control.replicas;
  });
  return !tally.has_intact_majority() && informed_count < get_majority(control.replicas.size());
}

Task<Result<LogSummary>> Elector::create_first_set(Poll poll) {
  set_state(WriterState::kNoReplicaSet);
  if (poll.seeds.empty()) co_return make_error(ErrorCode::kUnavailable, "no log replica is named");
  poll.seeds.resize(get_first_set_size(poll.seeds.size()));
  ReplicaSet replicas;
  for (const Result<Replica>& seed : poll.seeds) {
    if (!seed) {
      co_return make_error(ErrorCode::kUnavailable,
                           "the first {} log replicas must all run, but {}; to use others, run "
                           "`larkspur-ledger publish --bootstrap` or `serve --replica`",
                           poll.seeds.size(), seed.error().message);
    }
    insert_replica(replicas, *seed);
  }
  replicas.resize(get_first_set_size(replicas.size()));
  Control control{.replicas = std::move(replicas)};
  // A set of one stays so, since one of two tolerates no failure either.
  if (control.replicas.size() > 1) control.spare_hosts = context_.options.list_seed_hosts();
  co_return co_await install_set(std::move(poll), 1, std::move(control));
}

Task<Result<LogSummary>> Elector::install_set(Poll poll, Term term_step, Control control) {
  const Goal has_all = [&](const Votes& votes) {
    return count_members(control.replicas, votes) == control.replicas.size();
  };
  if (!has_all(poll.votes))
    co_return make_error(ErrorCode::kUnavailable, "all replicas of a new set must answer");
  const Term term = get_max_term(poll.max_term, poll.votes) + term_step;
  CO_ASSIGN_OR_RETURN(Votes votes,
                      co_await collect_promises(list_voters(poll.votes), term, has_all, true));
  CO_ASSIGN_OR_RETURN(const LogSummary outbox, co_await context_.summarize_outbox());
  CO_ASSIGN_OR_RETURN(LogCopy source, co_await choose_copy(context_, outbox, votes));
  if (!control.is_forced && source.log.last.term > 0)
    co_return make_error(ErrorCode::kUnavailable, "another process has created the first set");
  for (const Replica& member : control.replicas) std::erase(control.spare_hosts, member.address);
  control.voters = list_incarnations(votes);
  control.dropped = merge_sets(source.log.control.replicas, source.log.control.dropped);
  if (control.is_forced) control.drop_term = term;
  control.log_id = source.log.last.term > 0 ? source.log.control.log_id : context_.random() | 1;
  co_return co_await start_term(context_, std::move(source), votes, term, control);
}

// Each promise beyond the goal starts another confirmation, so that no single replica delays it.
Task<Result<Elector::Votes>> Elector::collect_promises(ReplicaSet targets, Term term, Goal goal,
                                                       bool waits_for_all) {
  requested_term_ = std::max(requested_term_, term);
  const Goal is_decided = [&](const Votes& votes) { return !waits_for_all && goal(votes); };
  Round round{term, [](const Vote&, bool is_granted) { return is_granted; }, targets.size(),
              Condition(context_.loop)};
  std::vector<Votes> confirmations;
  TaskScope calls(context_.loop);
  for (const Replica& replica : targets) calls.spawn(request_vote(replica, round));
  // The loser of an election must not wait for a silent replica, since its callers wait too.
  const size_t min_count = waits_for_all ? 0 : get_majority(control_.replicas.size());
  while (round.pending_count > 0 && !is_decided(round.votes) &&
         round.votes.size() + round.pending_count >= min_count)
    co_await round.answered.wait();
  if (!goal(round.votes))
    co_return make_error(ErrorCode::kUnavailable, "too few replicas have promised term {}", term);
  preemption_deadline_ = {};
  for (size_t started_count = 0, promise_count = 0;; co_await round.answered.wait()) {
    if (const auto found = std::ranges::find_if(confirmations, goal); found != confirmations.end())
      co_return std::move(*found);
    if (std::exchange(promise_count, round.votes.size()) < round.votes.size()) {
      calls.spawn(confirm_promises(round, is_decided, confirmations));
      ++started_count;
    }
    if (confirmations.size() == started_count) co_return make_quorum_error();
  }
}

// A replica can promise, restart with an old disk, and be admitted in an earlier term before the
// others have promised. This second round excludes that.
Task<> Elector::confirm_promises(Round& promises, Goal goal, std::vector<Votes>& confirmations) {
  const Voters incarnations = list_incarnations(promises.votes);
  const Filter has_kept_promise = [&](const Vote& vote, bool) {
    return vote.log.term == promises.term &&
           vote.state.incarnation() == incarnations.at(vote.replica.key);
  };
  Votes votes = co_await run_round(list_voters(promises.votes), promises.term, has_kept_promise,
                                   std::move(goal));
  confirmations.push_back(std::move(votes));
  promises.answered.notify_all();
}

Task<Elector::Votes> Elector::run_round(ReplicaSet targets, Term term, Filter filter, Goal goal,
                                        Duration extra_delay) {
  Round round{term, std::move(filter), targets.size(), Condition(context_.loop)};
  TaskScope calls(context_.loop);
  for (const Replica& replica : targets) calls.spawn(request_vote(replica, round));
  while (round.pending_count > 0 && !goal(round.votes)) co_await round.answered.wait();
  co_await wait_until(context_.loop, round.answered, extra_delay,
                      [&] { return round.pending_count == 0; });
  calls.cancel_all();
  co_return std::move(round.votes);
}

Task<> Elector::request_vote(Replica replica, Round& round) {
  wire::PromiseLogTermRequest request;
  request.set_term(round.term);
  if (const auto response = co_await context_.client.call(replica, request)) {
    auto vote = Vote::from_response(context_.codec, std::move(replica), *response);
    const uint64_t log_id = vote ? vote->log.control.log_id : 0;
    const bool is_other_log = log_id != 0 && control_.log_id != 0 && log_id != control_.log_id;
    if (vote && !is_other_log && round.filter(*vote, response->is_granted()))
      round.votes.push_back(*std::move(vote));
  }
  --round.pending_count;
  round.answered.notify_all();
}

void Elector::set_state(WriterState state) {
  if (std::exchange(state_, state) != state) context_.progress.notify_all();
}

}  // namespace larkspur::ledger_log
