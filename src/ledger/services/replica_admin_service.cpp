#include "ledger/services/replica_admin_service.hpp"

#include "common/core/async.hpp"

namespace larkspur::ledger {
namespace {

using ledger_log::WriterState;

constexpr Duration kRecoveryTimeout = 4s;
constexpr Duration kProbeTimeout = 2s;
// A repeated request resumes the copy of the log.
constexpr Duration kChangeTimeout = 1h;

std::string get_state_name(const ledger_log::WriterStatus& status) {
  switch (status.state) {
    case WriterState::kNoReplicaSet:
      return "no_replica_set";
    case WriterState::kRecovering:
      return "recovering";
    case WriterState::kNoQuorum:
      return "no_quorum";
    case WriterState::kFenced:
      return status.is_standby ? "standby" : "fenced";
    case WriterState::kWriting:
      return "writing";
  }
  std::unreachable();
}

// Returns whether an earlier request has forced exactly this set.
bool is_forced_set(const ledger_log::WriterStatus& log,
                   const wire::ChangeReplicasRequest& request) {
  std::vector<std::string> addresses;
  addresses.reserve(log.replicas.size());
  for (const ledger_log::ReplicaStatus& member : log.replicas)
    addresses.push_back(member.replica.address.to_text());
  return log.forced_term > 0 && std::ranges::is_permutation(addresses, request.forced_addresses());
}

bool has_name(const ledger_log::Replica& replica, const std::string& name) {
  return name == replica.key.to_hex() || name == replica.address.to_text();
}

// Returns the key of the replica that has last had `name`.
Result<PublicKey> find_former_replica(sql::Connection& connection,
                                      const ledger_log::EntryCodec& codec,
                                      const std::string& name) {
  std::optional<PublicKey> key;
  RETURN_IF_ERROR(connection.for_each_row(
      "SELECT content FROM log_entries WHERE kind = 0 ORDER BY log_index", {},
      [&](const sql::Row& row) -> Result<> {
        ASSIGN_OR_RETURN(const auto entry, ledger_log::LogEntry::from_bytes(row[0].get_bytes()));
        ASSIGN_OR_RETURN(const ledger_log::Control control, codec.open_control(entry));
        for (const ledger_log::Replica& replica : control.replicas) {
          if (has_name(replica, name)) key = replica.key;
        }
        return {};
      }));
  if (key) return *key;
  return make_error(ErrorCode::kNotFound,
                    "'{}' has never been a replica; `replica list` shows the set", name);
}

// Fails with `code` if the node with `key` is a member under another address than `address`.
Result<> check_member_address(const ledger_log::WriterStatus& log, const PublicKey& key,
                              const std::string& address, ErrorCode code) {
  for (const ledger_log::ReplicaStatus& member : log.replicas) {
    if (member.replica.key != key || has_name(member.replica, address)) continue;
    return make_error(
        code, "the node of '{}' is a replica under the address '{}', so nothing has changed",
        address, member.replica.address.to_text());
  }
  return {};
}

}  // namespace

wire::LogStatus get_log_status(const ledger_log::LogWriter& writer) {
  const ledger_log::WriterStatus source = writer.get_status();
  wire::LogStatus status;
  status.set_state(get_state_name(source));
  status.set_term(source.term);
  status.set_commit_index(source.commit_index);
  for (const ledger_log::ReplicaStatus& replica : source.replicas) {
    wire::ReplicaSummary& item = *status.add_replicas();
    item.set_key(replica.replica.key.to_bytes());
    item.set_address(replica.replica.address.to_text());
    item.set_is_reachable(replica.is_reachable);
    item.set_is_admitted(replica.is_admitted);
    item.set_last_index(replica.last_index);
    item.set_error(replica.error);
  }
  for (const HostPort& host : source.spare_hosts)
    status.add_spare_hosts()->set_address(host.to_text());
  return status;
}

ReplicaAdminService::ReplicaAdminService(const Context& context, RpcServer& server)
    : context_(context), writer_(context.log.get_writer()) {
  server.add_method(this, &ReplicaAdminService::list_replicas);
  server.add_method(this, &ReplicaAdminService::change_replicas);
}

Task<Result<wire::ListReplicasResponse>> ReplicaAdminService::list_replicas(
    const wire::ListReplicasRequest& /*request*/, IncomingRequest& /*incoming*/) {
  // After a timeout, the status has the state "recovering".
  std::ignore = co_await writer_.wait_for_recovery(kRecoveryTimeout);
  co_await writer_.refresh_status();
  wire::ListReplicasResponse response;
  *response.mutable_log() = co_await describe_hosts();
  co_return response;
}

Task<Result<wire::ChangeReplicasResponse>> ReplicaAdminService::change_replicas(
    const wire::ChangeReplicasRequest& request, IncomingRequest& /*incoming*/) {
  CO_RETURN_IF_ERROR(co_await apply_change(request));
  wire::ChangeReplicasResponse response;
  *response.mutable_log() = co_await describe_hosts();
  co_return response;
}

Task<wire::LogStatus> ReplicaAdminService::describe_hosts() {
  wire::LogStatus status = get_log_status(writer_);
  std::vector<Task<Result<ledger_log::Replica>>> probes;
  for (const HostPort& host : writer_.get_status().spare_hosts)
    probes.push_back(
        run_with_timeout(context_.loop, kProbeTimeout, writer_.identify_replica(host)));
  int index = 0;
  for (const auto& answer : co_await gather(context_.loop, std::move(probes))) {
    wire::ReplicaSummary& item = *status.mutable_spare_hosts(index++);
    item.set_is_reachable(answer.has_value());
    item.set_key(answer ? answer->key.to_bytes() : "");
    item.set_error(answer ? "" : answer.error().message);
  }
  co_return status;
}

Task<Result<>> ReplicaAdminService::apply_change(const wire::ChangeReplicasRequest& request) {
  const Result<> quorum = co_await writer_.wait_until_writable(kRecoveryTimeout);
  if (request.forced_addresses().empty()) {
    CO_RETURN_IF_ERROR(quorum);
  } else if (quorum && is_forced_set(writer_.get_status(), request)) {
    co_return {};
  } else if (quorum || writer_.get_state() == WriterState::kFenced) {
    co_return make_error(ErrorCode::kPermissionDenied,
                         "a majority of the replicas answers, so change them with `replica add` "
                         "and `replica remove`");
  }
  if (!request.added_address().empty()) {
    CO_ASSIGN_OR_RETURN(auto replica, co_await identify_replica(request.added_address()));
    CO_RETURN_IF_ERROR(check_member_address(writer_.get_status(), replica.key,
                                            replica.address.to_text(), ErrorCode::kAlreadyExists));
    co_return co_await writer_.add_replica(std::move(replica), kChangeTimeout);
  }
  if (const std::string& name = request.removed_replica(); !name.empty()) {
    auto members = writer_.get_status().replicas;
    std::erase_if(members, [&](const ledger_log::ReplicaStatus& member) {
      return !has_name(member.replica, name);
    });
    if (members.size() == 1)
      co_return co_await writer_.remove_replica(members.front().replica.key, kChangeTimeout);
    if (members.empty()) {
      const wire::LogStatus hosts = co_await describe_hosts();
      for (const wire::ReplicaSummary& host : hosts.spare_hosts()) {
        if (name != host.address() && name != encode_hex(host.key())) continue;
        CO_ASSIGN_OR_RETURN(HostPort address, HostPort::from_text(host.address()));
        co_return co_await writer_.remove_spare_host(std::move(address), kChangeTimeout);
      }
      const ledger_log::Term term = writer_.get_status().term;
      CO_ASSIGN_OR_RETURN(
          const PublicKey key,
          co_await context_.read_database(find_former_replica,
                                          ledger_log::EntryCodec(context_.key_pair.seed), name));
      CO_RETURN_IF_ERROR(
          check_member_address(writer_.get_status(), key, name, ErrorCode::kNotFound));
      co_return co_await context_.log.confirm_reads(term);
    }
    co_return make_error(
        ErrorCode::kNotFound,
        "{} replicas have the key or address '{}'; `replica list` shows their keys", members.size(),
        name);
  }
  ledger_log::ReplicaSet replicas;
  for (const std::string& address : request.forced_addresses()) {
    CO_ASSIGN_OR_RETURN(replicas.emplace_back(), co_await identify_replica(address));
  }
  co_return co_await writer_.force_replicas(std::move(replicas), kChangeTimeout);
}

Task<Result<ledger_log::Replica>> ReplicaAdminService::identify_replica(std::string address) {
  CO_ASSIGN_OR_RETURN(HostPort host, HostPort::from_text(address));
  co_return co_await writer_.identify_replica(std::move(host));
}

}  // namespace larkspur::ledger
