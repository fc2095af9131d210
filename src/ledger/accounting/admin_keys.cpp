#include "ledger/accounting/admin_keys.hpp"

#include "ledger/accounting/text.hpp"

namespace larkspur::accounting {
namespace {

constexpr std::string_view kSelection =
    "SELECT name, key_role, public_key, addition_unix_time_s, removal_unix_time_s FROM admin_keys";

wire::AdminKey read_key(const sql::Row& row) {
  wire::AdminKey key;
  key.set_name(row[0].get_text());
  key.set_role(static_cast<wire::AdminRole>(row[1].get_integer()));
  key.set_public_key(row[2].get_bytes());
  key.set_addition_unix_time_s(row[3].get_integer());
  key.set_removal_unix_time_s(row[4].get_integer());
  return key;
}

}  // namespace

Result<> validate_admin_name(std::string_view name) {
  RETURN_IF_ERROR(validate_text(name, "NAME"));
  if (name == kAdministratorName) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the name '{}' is reserved for the key of admin.pub", name);
  }
  if (!name.empty() && !name.starts_with('.') && !name.contains('/')) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "NAME '{}' must not be empty, start with '.' or contain '/'", name);
}

Result<wire::AddAdminKeyResponse> add_admin_key(Connection& connection,
                                                const wire::AddAdminKeyRequest& request,
                                                int64_t unix_time_s) {
  RETURN_IF_ERROR(validate_admin_name(request.name()));
  ASSIGN_OR_RETURN(const auto key, parse_id<PublicKey>(request.public_key(), "public_key"));
  if (request.role() != wire::ADMIN_ROLE_MONITOR && request.role() != wire::ADMIN_ROLE_TREASURER)
    return make_error(ErrorCode::kInvalidArgument, "role must be treasurer or monitor");
  wire::AddAdminKeyResponse response;
  ASSIGN_OR_RETURN(const auto known, find_admin_key(connection, key));
  if (known && (known->removal_unix_time_s() != 0 || known->name() != request.name())) {
    return make_error(ErrorCode::kAlreadyExists,
                      "this key was already given to '{}'; each addition needs a new key",
                      known->name());
  }
  if (known && known->role() == request.role()) return response;
  ASSIGN_OR_RETURN(
      const auto is_name_used,
      connection.find_row("SELECT 1 FROM admin_keys WHERE name = $1 AND removal_unix_time_s = 0",
                          {request.name()}));
  if (is_name_used) {
    return make_error(ErrorCode::kAlreadyExists,
                      "'{}' already has a key; to change it or its role, first run `admin remove`",
                      request.name());
  }
  RETURN_IF_ERROR(connection.execute(
      "INSERT INTO admin_keys (public_key, name, key_role, addition_unix_time_s) "
      "VALUES ($1, $2, $3, $4)",
      {key, request.name(), request.role(), unix_time_s}));
  response.set_is_new(true);
  return response;
}

Result<wire::RemoveAdminKeyResponse> remove_admin_key(Connection& connection,
                                                      const wire::RemoveAdminKeyRequest& request,
                                                      int64_t unix_time_s) {
  RETURN_IF_ERROR(validate_admin_name(request.name()));
  ASSIGN_OR_RETURN(
      const auto is_known,
      connection.find_row("SELECT 1 FROM admin_keys WHERE name = $1", {request.name()}));
  if (!is_known) {
    return make_error(ErrorCode::kNotFound, "no key has the name '{}'; `admin list` shows them",
                      request.name());
  }
  ASSIGN_OR_RETURN(const auto removed,
                   connection.find_row("UPDATE admin_keys SET removal_unix_time_s = $1 "
                                       "WHERE name = $2 AND removal_unix_time_s = 0 RETURNING name",
                                       {std::max<int64_t>(unix_time_s, 1), request.name()}));
  wire::RemoveAdminKeyResponse response;
  response.set_is_new(removed.has_value());
  return response;
}

Result<std::optional<wire::AdminKey>> find_admin_key(Connection& connection, const PublicKey& key) {
  ASSIGN_OR_RETURN(const auto row,
                   connection.find_row(fmt::format("{} WHERE public_key = $1", kSelection), {key}));
  return row.transform(read_key);
}

Result<wire::ListAdminKeysResponse> list_admin_keys(Connection& connection,
                                                    const wire::ListAdminKeysRequest& request) {
  ASSIGN_OR_RETURN(
      const auto rows,
      connection.query_rows(
          fmt::format("{} WHERE public_key > $1 ORDER BY public_key LIMIT $2", kSelection),
          {sql::Blob{request.after_public_key()}, kPageSize}));
  wire::ListAdminKeysResponse response;
  for (const sql::Row& row : rows) *response.add_items() = read_key(row);
  return response;
}

}  // namespace larkspur::accounting
