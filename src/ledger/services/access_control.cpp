#include "ledger/services/access_control.hpp"

#include <spdlog/spdlog.h>

#include "common/rpc/admin_rpc.hpp"
#include "ledger/accounting/admin_keys.hpp"
#include "ledger/accounting/audit_log.hpp"
#include "ledger/services/command.hpp"

namespace larkspur::ledger {

namespace {

bool is_optional_read(const IncomingRequest& request) {
  if (request.method != Rpc<wire::ListAccountsRequest>::kMethod) return false;
  const auto body = parse_message<wire::ListAccountsRequest>(request.body);
  return body && body->is_optional();
}

}  // namespace

AccessControl::AccessControl(const Context& context, std::optional<PublicKey> administrator_key,
                             RpcServer& server)
    : context_(context), administrator_key_(administrator_key), server_(server) {
  server.add_method(this, &AccessControl::add_key);
  server.add_method(this, &AccessControl::remove_key);
  server.add_method(this, &AccessControl::list_keys);
  server.add_method(this, &AccessControl::list_audit_log);
}

Task<Result<Message>> AccessControl::handle_request(IncomingRequest& request) {
  if (is_admin_method(request.method)) return serve_admin_request(request);
  return server_.handle_request(request);
}

Task<Result<Message>> AccessControl::serve_admin_request(IncomingRequest& request) {
  const Result<wire::AdminKey> identified = co_await identify_caller(request.peer_key);
  if (!identified) {
    // A key that was removed between two attempts still learns the outcome of its own command.
    const accounting::Command command = identify_command(context_, request);
    CO_ASSIGN_OR_RETURN(
        auto earlier, co_await context_.read_database(accounting::find_command_response, command));
    if (earlier) co_return Message{*std::move(earlier), {}};
    co_return std::unexpected(identified.error());
  }
  const wire::AdminKey& caller = *identified;
  const AdminRule rule = get_admin_rule(request.method);
  const std::optional<std::string> details = rule.describe_change(request.body);
  wire::AuditLogEntry entry;
  entry.set_unix_time_s(context_.get_unix_seconds());
  entry.set_name(caller.name());
  entry.set_role(caller.role());
  entry.set_source_address(request.peer_endpoint.address.to_text());
  entry.set_action(rule.action);
  entry.set_details(details.value_or("{}"));
  if (caller.role() < rule.min_role) {
    entry.set_outcome(std::string(get_error_name(ErrorCode::kPermissionDenied)));
    // The hash omits the body, so that refused requests cannot fill the log. The refusal does not
    // depend on the write.
    if (!is_optional_read(request))
      std::ignore = co_await context_.write_database(
          accounting::record_action, entry,
          static_cast<int64_t>(hash_request(request, "").get_prefix()));
    co_return make_error(ErrorCode::kPermissionDenied,
                         "`{}` needs the role {}, but the key of '{}' has the role {}", rule.action,
                         get_role_name(rule.min_role), caller.name(), get_role_name(caller.role()));
  }
  if (!details) co_return co_await server_.handle_request(request);
  if (request.method == Rpc<wire::ChangeReplicasRequest>::kMethod)
    co_return co_await serve_before_entry(request, std::move(entry));
  co_return co_await serve_after_entry(request, rule, std::move(entry));
}

Task<Result<wire::AdminKey>> AccessControl::identify_caller(PublicKey key) {
  if (key == administrator_key_) {
    wire::AdminKey administrator;
    administrator.set_name(std::string(accounting::kAdministratorName));
    administrator.set_role(wire::ADMIN_ROLE_ADMINISTRATOR);
    co_return administrator;
  }
  CO_ASSIGN_OR_RETURN(const auto found,
                      co_await context_.read_database(accounting::find_admin_key, key));
  if (!found) {
    co_return make_error(ErrorCode::kPermissionDenied,
                         "this request needs the administrator's key of this network, or a key "
                         "from `larkspur-ledger admin add`");
  }
  if (found->removal_unix_time_s() == 0) co_return *found;
  co_return make_error(ErrorCode::kPermissionDenied,
                       "the administrator has removed the key of '{}'", found->name());
}

Task<Result<Message>> AccessControl::serve_after_entry(IncomingRequest& request,
                                                       const AdminRule& rule,
                                                       wire::AuditLogEntry entry) {
  CO_ASSIGN_OR_RETURN(const int64_t sequence,
                      co_await context_.write_database(accounting::start_action, std::move(entry),
                                                       identify_command(context_, request)));
  Result<Message> response = co_await server_.handle_request(request);
  if (sequence == 0 || (!response && is_temporary(response.error().code))) co_return response;
  std::string outcome = "ok";
  if (!response) {
    outcome = get_error_name(response.error().code);
  } else if (rule.is_unchanged(response->body)) {
    outcome = "unchanged";
  }
  // After a failure the outcome stays unknown, which is true for a reader of the log.
  std::ignore = co_await context_.write_database(accounting::finish_action, sequence, outcome);
  co_return response;
}

Task<Result<Message>> AccessControl::serve_before_entry(IncomingRequest& request,
                                                        wire::AuditLogEntry entry) {
  CO_ASSIGN_OR_RETURN(Message response, co_await server_.handle_request(request));
  entry.set_outcome("ok");
  // The change has started a term, in which the database may first have to recover.
  std::ignore = co_await context_.log.wait_until_recovered();
  const Result<> recorded = co_await context_.write_database(
      accounting::record_action, entry, static_cast<int64_t>(context_.random()));
  if (!recorded) {
    spdlog::warn("the audit log lacks `{}` with {}: {}", entry.action(), entry.details(),
                 recorded.error().message);
  }
  co_return response;
}

Task<Result<wire::AddAdminKeyResponse>> AccessControl::add_key(
    const wire::AddAdminKeyRequest& request, IncomingRequest& incoming) {
  if (request.public_key() == incoming.peer_key.to_bytes()) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "public_key is the administrator's own, which cannot have another role");
  }
  co_return co_await write_command(context_, incoming, accounting::add_admin_key, request,
                                   context_.get_unix_seconds());
}

Task<Result<wire::RemoveAdminKeyResponse>> AccessControl::remove_key(
    const wire::RemoveAdminKeyRequest& request, IncomingRequest& incoming) {
  return write_command(context_, incoming, accounting::remove_admin_key, request,
                       context_.get_unix_seconds());
}

Task<Result<wire::ListAdminKeysResponse>> AccessControl::list_keys(
    const wire::ListAdminKeysRequest& request, IncomingRequest& /*incoming*/) {
  return context_.read_database(accounting::list_admin_keys, request);
}

Task<Result<wire::ListAuditLogResponse>> AccessControl::list_audit_log(
    const wire::ListAuditLogRequest& request, IncomingRequest& /*incoming*/) {
  return context_.read_database(accounting::list_audit_log, request);
}

}  // namespace larkspur::ledger
