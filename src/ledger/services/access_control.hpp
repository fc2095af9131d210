#pragma once

#include "common/rpc/access_rpc.hpp"
#include "ledger/services/admin_rules.hpp"
#include "ledger/services/context.hpp"

namespace larkspur::ledger {

// Authorizes each administrative request by the role of its key, writes the audit log, and serves
// wire/access.proto. It runs behind the RequestGate, which confirms that the roles are current.
class AccessControl final : public RequestHandler {
 public:
  AccessControl(const Context& context, std::optional<PublicKey> administrator_key,
                RpcServer& server);

  // Passes the request to `server`, or fails with kPermissionDenied.
  Task<Result<Message>> handle_request(IncomingRequest& request) override;

 private:
  Task<Result<Message>> serve_admin_request(IncomingRequest& request);
  Task<Result<wire::AdminKey>> identify_caller(PublicKey key);
  // Serves the request once the log has `entry`, so that no change lacks one.
  Task<Result<Message>> serve_after_entry(IncomingRequest& request, const AdminRule& rule,
                                          wire::AuditLogEntry entry);
  // For the request that repairs a log that cannot be written.
  Task<Result<Message>> serve_before_entry(IncomingRequest& request, wire::AuditLogEntry entry);

  Task<Result<wire::AddAdminKeyResponse>> add_key(const wire::AddAdminKeyRequest& request,
                                                  IncomingRequest& incoming);
  Task<Result<wire::RemoveAdminKeyResponse>> remove_key(const wire::RemoveAdminKeyRequest& request,
                                                        IncomingRequest& incoming);
  Task<Result<wire::ListAdminKeysResponse>> list_keys(const wire::ListAdminKeysRequest& request,
                                                      IncomingRequest& incoming);
  Task<Result<wire::ListAuditLogResponse>> list_audit_log(const wire::ListAuditLogRequest& request,
                                                          IncomingRequest& incoming);

  const Context& context_;
  std::optional<PublicKey> administrator_key_;
  RpcServer& server_;
};

}  // namespace larkspur::ledger
