#include "common/protocol/network_config.hpp"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "common/core/file.hpp"
#include "common/protocol/band_layout.hpp"
#include "common/protocol/signing.hpp"

namespace larkspur {
namespace {

using Json = nlohmann::ordered_json;

// Only a file with the ranking of protocol version 3 has format version 3.
constexpr int kFormatVersion = 3;
// See journal/decisions/year-five-repair.md.
constexpr size_t kNewNetworkSlotCount = 4096;
constexpr int64_t kMaxUnixSeconds = 8'000'000'000;
constexpr size_t kMaxCopyCount = 16;
constexpr size_t kMaxFileSize = kMiB;
// Anyone may offer an update, and the time to parse one is quadratic in its number of members.
constexpr size_t kMaxUpdateSize = 16 * kKiB;
constexpr int64_t kMaxPrice = 1'000'000'000;
constexpr int64_t kMaxAccountLimit = 10'000'000;
constexpr int64_t kMaxSeconds = 365 * 86400;

template <typename... Arguments>
std::unexpected<Error> make_config_error(fmt::format_string<Arguments...> format,
                                         Arguments&&... arguments) {
  return make_error(ErrorCode::kInvalidNetworkFile, format, std::forward<Arguments>(arguments)...);
}

Json get_member(const Json& object, const char* name) {
  return object.contains(name) ? object[name] : Json();
}

std::string describe_value(const Json& value) {
  if (value.is_structured()) return fmt::format("an {}", value.type_name());
  return value.is_null() ? "missing" : value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

Result<> set_currency_code(Currency& currency, const Json& value) {
  currency.code = value.is_string() ? value.get<std::string>() : "";
  for (char& letter : currency.code) letter = static_cast<char>(letter & ~0x20);
  const auto is_letter = [](char letter) { return letter >= 'A' && letter <= 'Z'; };
  if (currency.code.size() == 3 && std::ranges::all_of(currency.code, is_letter)) return {};
  return make_config_error("parameter currency is {}, expected a code such as EUR",
                           describe_value(value));
}

Result<> set_currency_units(Currency& currency, const Json& value) {
  for (currency.unit_count = 1; currency.unit_count <= kMaxPrice; currency.unit_count *= 10) {
    if (value == currency.unit_count) return {};
  }
  return make_config_error("parameter currency_units is {}, expected a power of ten up to {}",
                           describe_value(value), kMaxPrice);
}

Result<> check_choice(std::string_view name, const Json& value, const char* first,
                      const char* second) {
  if (value == first || value == second) return {};
  return make_config_error("parameter {} is {}, expected {} or {}", name, describe_value(value),
                           first, second);
}

// Fails with kNotFound if `name` is unknown.
Result<> set_parameter(NetworkParameters& parameters, std::string_view name, const Json& value) {
  // `unit` converts the integer to the type of `target`.
  const auto set_integer = [&](auto& target, int64_t min, int64_t max, auto... unit) -> Result<> {
    if (!value.is_number_integer() || value < min || value > max) {
      return make_config_error("parameter {} is {}, expected an integer from {} to {}", name,
                               describe_value(value), min, max);
    }
    target =
        static_cast<std::remove_reference_t<decltype(target)>>((value.get<int64_t>() * ... * unit));
    return {};
  };
  if (name == "currency") return set_currency_code(parameters.currency, value);
  if (name == "currency_units") return set_currency_units(parameters.currency, value);
  if (name == "group_size") return set_integer(parameters.group_size, 3, 9);
  if (name == "standby_count") return set_integer(parameters.standby_count, 0, 7);
  if (name == "extra_standby_count") return set_integer(parameters.extra_standby_count, 0, 4);
  if (name == "max_position_count")
    return set_integer(parameters.max_position_count, kVersion2PositionCount, kMaxPositionCount);
  if (name == "protocol_3_unix_time_s")
    return set_integer(parameters.protocol_3_unix_time_s, 0, kMaxUnixSeconds);
  if (name == "position_count")
    return set_integer(parameters.position_count, 1, kVersion2PositionCount);
  if (name == "section_depth") return set_integer(parameters.section_depth, 0, kMaxSectionDepth);
  if (name == "slot_count")
    return set_integer(parameters.slot_count, kSlotsPerBlock, kMaxSlotCount);
  if (name == "price_floor") return set_integer(parameters.price_floor.value, 1, kMaxPrice);
  if (name == "price_ceiling") return set_integer(parameters.price_ceiling.value, 1, kMaxPrice);
  if (name == "epoch_s") return set_integer(parameters.epoch_duration, 1, kMaxSeconds, 1s);
  if (name == "standby_refill_delay_s") {
    return set_integer(parameters.standby_refill_delay, 0, kMaxSeconds, 1s);
  }
  if (name == "account_node_limit") {
    return set_integer(parameters.account_node_limit, 0, kMaxAccountLimit);
  }
  if (name == "account_position_limit") {
    return set_integer(parameters.account_position_limit, 0, kMaxAccountLimit);
  }
  if (name == "relayed_nodes") {
    parameters.allows_relayed_nodes = value == "on";
    return check_choice(name, value, "on", "off");
  }
  if (name == "failure_domain") {
    parameters.failure_domain = value == "node" ? FailureDomain::kNode : FailureDomain::kSubnet;
    return check_choice(name, value, "subnet", "node");
  }
  return make_error(ErrorCode::kNotFound, "parameter '{}' is unknown", name);
}

template <typename Id>
Result<Id> parse_hex_id(const Json& value, std::string_view name) {
  const auto id =
      value.is_string() ? Id::from_hex(trim_text(value.get<std::string>())) : std::nullopt;
  if (id) return *id;
  return make_config_error("{} is {}, expected 64 hexadecimal digits", name, describe_value(value));
}

Result<std::vector<HostPort>> parse_endpoints(const Json& value, std::string_view name) {
  if (!value.is_array() || value.empty()) {
    return make_config_error("{} is {}, expected at least one HOST:PORT in an array", name,
                             describe_value(value));
  }
  std::vector<HostPort> endpoints;
  for (const Json& item : value) {
    const auto endpoint =
        HostPort::from_text(item.is_string() ? item.get<std::string>() : describe_value(item));
    if (!endpoint) return make_config_error("{}: {}", name, endpoint.error().message);
    endpoints.push_back(*endpoint);
  }
  return endpoints;
}

Json format_endpoints(const std::vector<HostPort>& endpoints) {
  Json array = Json::array();
  for (const HostPort& endpoint : endpoints) array.push_back(endpoint.to_text());
  return array;
}

Result<Json> parse_document(std::string_view text) {
  // Copying a value is recursive, so unbounded nesting would overflow the stack.
  constexpr int kMaxDepth = 8;
  try {
    return Json::parse(
        text, [](int depth, auto /*event*/, Json& /*value*/) { return depth <= kMaxDepth; });
  } catch (const Json::exception& exception) {
    return make_config_error("not JSON in UTF-8: {}", exception.what());
  }
}

// The signature covers the content and not its layout, so it survives an editor or a mail program.
wire::NetworkFile make_statement(const Json& document) {
  nlohmann::json sorted = document;
  sorted.erase("signature");
  wire::NetworkFile statement;
  statement.set_json(sorted.dump());
  return statement;
}

// Sets the sequence and the signed text of `config`, if `document` is a published file.
Result<> verify_publication(const Json& document, const SignatureScheme& scheme,
                            NetworkConfig& config) {
  const Json sequence = get_member(document, "sequence");
  const Json signature = get_member(document, "signature");
  if (sequence.is_null() && signature.is_null()) return {};
  wire::Signed envelope;
  envelope.set_body(make_statement(document).SerializeAsString());
  envelope.set_signature(
      decode_hex(signature.is_string() ? signature.get<std::string>() : "").value_or(""));
  if (!sequence.is_number_unsigned() ||
      !StatementCodec(scheme, config).verify_from_ledger<wire::NetworkFile>(envelope)) {
    return make_config_error(
        "its signature is not the ledger's, so it was edited or forged; the administrator changes "
        "it with `larkspur-ledger publish`");
  }
  config.sequence = sequence;
  config.signed_json = document.dump(2) + "\n";
  return {};
}

using ConfigCheck = std::function<Result<>(const NetworkConfig&)>;

// The content must pass `check`, if there is one. Nothing of a refused text is logged.
Result<NetworkConfig> parse_network_file(std::string_view text, const SignatureScheme& scheme,
                                         const ConfigCheck& check) {
  ASSIGN_OR_RETURN(const Json document, parse_document(text));
  const Json version = get_member(document, "format_version");
  if (version != 1 && version != 2 && version != kFormatVersion) {
    const bool is_newer = version.is_number_integer() && version > kFormatVersion;
    return make_error(is_newer ? ErrorCode::kUnsupportedVersion : ErrorCode::kInvalidNetworkFile,
                      "format_version is {}, but this program reads version {}",
                      describe_value(version), kFormatVersion);
  }
  NetworkConfig config;
  const Json ledger = get_member(document, "ledger");
  ASSIGN_OR_RETURN(config.id,
                   parse_hex_id<NetworkId>(get_member(document, "network_id"), "network_id"));
  ASSIGN_OR_RETURN(config.ledger_key,
                   parse_hex_id<PublicKey>(get_member(ledger, "public_key"), "ledger.public_key"));
  ASSIGN_OR_RETURN(config.ledger_endpoints,
                   parse_endpoints(get_member(ledger, "endpoints"), "ledger.endpoints"));
  ASSIGN_OR_RETURN(config.bootstrap_endpoints,
                   parse_endpoints(get_member(document, "bootstrap"), "bootstrap"));
  RETURN_IF_ERROR(verify_publication(document, scheme, config));
  const Json parameters = get_member(document, "parameters");
  if (!parameters.is_object()) {
    return make_config_error("parameters is {}, expected an object", describe_value(parameters));
  }
  std::vector<std::string> warnings;
  for (auto item = parameters.begin(); item != parameters.end(); ++item) {
    const Result<> result = set_parameter(config.parameters, item.key(), item.value());
    if (result) continue;
    if (result.error().code != ErrorCode::kNotFound) return std::unexpected(result.error());
    warnings.push_back(result.error().message);
  }
  RETURN_IF_ERROR(config.parameters.validate());
  if (check) RETURN_IF_ERROR(check(config));
  for (const std::string& warning : warnings)
    spdlog::warn("network file: {}, and is ignored", warning);
  return config;
}

Result<NetworkConfig> parse_untrusted_file(std::string_view text, const SignatureScheme& scheme,
                                           const ConfigCheck& check) {
  if (text.size() <= kMaxUpdateSize) return parse_network_file(text, scheme, check);
  return make_config_error("the network file has {} bytes, the limit is {}", text.size(),
                           kMaxUpdateSize);
}

Result<> check_same_network(const NetworkConfig& first, const NetworkConfig& second) {
  if (first.id == second.id && first.ledger_key == second.ledger_key) return {};
  return make_config_error("the network file has another network id or ledger key");
}

}  // namespace

std::string_view get_failure_domain_name(FailureDomain failure_domain) {
  return failure_domain == FailureDomain::kNode ? "node" : "subnet";
}

NetworkParameters NetworkParameters::make_for_new_network() {
  return {.max_position_count = kMaxPositionCount,
          .slot_count = kNewNetworkSlotCount,
          .protocol_3_unix_time_s = 1};
}

bool NetworkParameters::has_version_3_ranking() const {
  return extra_standby_count > 0 || max_position_count > kVersion2PositionCount ||
         slot_count > kVersion2SlotCount;
}

int NetworkParameters::get_min_protocol_version(UnixTime now) const {
  const bool is_due =
      protocol_3_unix_time_s != 0 && now.time_since_epoch() / 1s >= protocol_3_unix_time_s;
  return is_due || has_version_3_ranking() ? kProtocolVersion : kOldestProtocolVersion;
}

Result<> NetworkParameters::apply_assignment(std::string_view assignment) {
  const size_t separator = assignment.find('=');
  if (separator == std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument, "parameter '{}' is not NAME=VALUE", assignment);
  }
  const std::string_view text = trim_text(assignment.substr(separator + 1));
  const Json value = Json::parse(text, nullptr, false);
  auto result = set_parameter(*this, trim_text(assignment.substr(0, separator)),
                              value.is_discarded() ? Json(text) : value);
  if (!result) result.error().code = ErrorCode::kInvalidArgument;
  return result;
}

Result<> NetworkParameters::validate() const {
  if (!std::has_single_bit(slot_count)) {
    return make_config_error("parameter slot_count is {}, expected a power of two", slot_count);
  }
  if (has_version_3_ranking() && protocol_3_unix_time_s == 0) {
    return make_config_error(
        "parameter protocol_3_unix_time_s is 0, which needs extra_standby_count=0, "
        "max_position_count={} and a slot_count up to {}",
        kVersion2PositionCount, kVersion2SlotCount);
  }
  if (get_copy_count() > kMaxCopyCount) {
    return make_config_error(
        "group_size, standby_count and extra_standby_count sum to {}, the limit is {}",
        get_copy_count(), kMaxCopyCount);
  }
  if (price_floor <= price_ceiling) return {};
  return make_config_error("price_floor {} exceeds price_ceiling {}", price_floor.value,
                           price_ceiling.value);
}

Result<> NetworkParameters::check_successor(const NetworkParameters& newer) const {
  if (newer.group_size != group_size || newer.standby_count != standby_count ||
      newer.failure_domain != failure_domain || newer.slot_count != slot_count) {
    return make_config_error(
        "group_size, standby_count, failure_domain and slot_count cannot change");
  }
  if (!currency.code.empty() && newer.currency != currency) {
    return make_config_error(
        "currency is {} and currency_units is {}; a change would revalue every balance",
        currency.code, currency.unit_count);
  }
  if (newer.section_depth >= section_depth) return {};
  return make_config_error("section_depth cannot fall from {} to {}", section_depth,
                           newer.section_depth);
}

Result<NetworkConfig> NetworkConfig::from_json(std::string_view text,
                                               const SignatureScheme& scheme) {
  return parse_network_file(text, scheme, nullptr);
}

Result<NetworkConfig> NetworkConfig::from_file(const std::filesystem::path& path) {
  const auto text = read_file(path, kMaxFileSize);
  if (!text) return make_config_error("network file: {}", text.error().message);
  auto config = from_json(*text);
  if (config) return config;
  return make_error(config.error().code, "network file '{}': {}", path.string(),
                    config.error().message);
}

std::string NetworkConfig::to_json() const {
  if (!signed_json.empty()) return signed_json;
  Json document = {
      {"format_version", parameters.has_version_3_ranking() ? kFormatVersion : 2},
      {"network_id", id.to_hex()},
      {"ledger",
       {{"public_key", ledger_key.to_hex()}, {"endpoints", format_endpoints(ledger_endpoints)}}},
      {"bootstrap", format_endpoints(bootstrap_endpoints)},
      {"parameters",
       {{"group_size", parameters.group_size},
        {"standby_count", parameters.standby_count},
        {"position_count", parameters.position_count},
        {"section_depth", parameters.section_depth},
        {"slot_count", parameters.slot_count},
        {"failure_domain", get_failure_domain_name(parameters.failure_domain)},
        {"relayed_nodes", parameters.allows_relayed_nodes ? "on" : "off"},
        {"price_floor", parameters.price_floor.value},
        {"price_ceiling", parameters.price_ceiling.value},
        {"epoch_s", parameters.epoch_duration / 1s},
        {"standby_refill_delay_s", parameters.standby_refill_delay / 1s}}}};
  Json& members = document["parameters"];
  if (!parameters.currency.code.empty()) members["currency"] = parameters.currency.code;
  members["currency_units"] = parameters.currency.unit_count;
  members["account_node_limit"] = parameters.account_node_limit;
  members["account_position_limit"] = parameters.account_position_limit;
  // Older programs warn of each parameter that they do not know.
  if (parameters.protocol_3_unix_time_s != 0) {
    members["protocol_3_unix_time_s"] = parameters.protocol_3_unix_time_s;
    members["extra_standby_count"] = parameters.extra_standby_count;
    members["max_position_count"] = parameters.max_position_count;
  }
  return document.dump(2) + "\n";
}

std::string NetworkConfig::sign_successor(const SignatureScheme& scheme,
                                          const KeyPair& ledger_key_pair) const {
  NetworkConfig content = *this;
  content.signed_json.clear();
  // Starting from the previous file keeps the members that a newer release has added.
  Json document = signed_json.empty() ? Json::object() : Json::parse(signed_json);
  for (const char* name : {"protocol_3_unix_time_s", "extra_standby_count", "max_position_count"}) {
    if (document.contains("parameters")) document["parameters"].erase(name);
  }
  document.update(Json::parse(content.to_json()), true);
  document["sequence"] = sequence + 1;
  document["signature"] = encode_hex(
      StatementCodec(scheme, *this).sign(ledger_key_pair, make_statement(document)).signature());
  return document.dump(2) + "\n";
}

Result<> NetworkConfig::check_update(const NetworkConfig& other) const {
  RETURN_IF_ERROR(check_same_network(*this, other));
  if (other.sequence > sequence) return parameters.check_successor(other.parameters);
  return make_config_error("network file number {} is not newer than number {}, which is in use",
                           other.sequence, sequence);
}

Result<NetworkConfig> NetworkConfig::verify_update(std::string_view text,
                                                   const SignatureScheme& scheme) const {
  return parse_untrusted_file(text, scheme, std::bind_front(&NetworkConfig::check_update, this));
}

Result<NetworkConfig> NetworkConfig::verify_file(std::string_view text,
                                                 const SignatureScheme& scheme) const {
  return parse_untrusted_file(text, scheme, [this](const NetworkConfig& other) -> Result<> {
    if (other.signed_json.empty()) return make_config_error("the network file has no signature");
    return check_same_network(*this, other);
  });
}

}  // namespace larkspur
