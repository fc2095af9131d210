#include "ledger/services/command.hpp"

#include "common/rpc/ledger_command.hpp"

namespace larkspur::ledger {

Digest hash_request(const IncomingRequest& request, std::string_view body) {
  return compute_sha256({request.peer_key.to_bytes() + encode_big_endian(request.method), body});
}

accounting::Command identify_command(const Context& context, const IncomingRequest& request) {
  // It keeps the request's own fields as unknown ones.
  auto suffix = parse_message<wire::CommandSuffix>(request.body).value_or(wire::CommandSuffix());
  accounting::Command command;
  if (suffix.command_id() != 0 && is_ledger_command(request.method, request.body))
    command.request_hash = hash_request(request, request.body);
  suffix.clear_command_id();
  command.action_hash =
      static_cast<int64_t>(hash_request(request, suffix.SerializeAsString()).get_prefix());
  command.unix_time_s = context.get_unix_seconds();
  return command;
}

}  // namespace larkspur::ledger
