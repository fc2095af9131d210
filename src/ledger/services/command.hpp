#pragma once

#include "common/rpc/rpc.hpp"
#include "ledger/accounting/commands.hpp"
#include "ledger/services/context.hpp"

namespace larkspur::ledger {

// Returns a hash of the caller and the method of `request`, and of `body`.
Digest hash_request(const IncomingRequest& request, std::string_view body);
accounting::Command identify_command(const Context& context, const IncomingRequest& request);

// Calls Context::write_database, at most once with an effect for all attempts of the command
// `request`. Each later attempt gets the response of that one.
template <typename Function, typename... Arguments>
auto write_command(const Context& context, const IncomingRequest& request, Function function,
                   Arguments... arguments) {
  using Output = std::invoke_result_t<Function, sql::Connection&, const Arguments&...>;
  using Response = Output::value_type;
  const auto run_once = [function, command = identify_command(context, request)](
                            sql::Connection& connection, const Arguments&... values) -> Output {
    ASSIGN_OR_RETURN(const auto earlier, accounting::find_command_response(connection, command));
    if (earlier) return parse_message<Response>(*earlier);
    ASSIGN_OR_RETURN(Response response, function(connection, values...));
    if constexpr (requires { response.is_new(); }) {
      if (!response.is_new()) return response;
    }
    RETURN_IF_ERROR(accounting::record_command(connection, command, response.SerializeAsString()));
    return response;
  };
  return context.write_database(run_once, std::move(arguments)...);
}

}  // namespace larkspur::ledger
