#include "client/daemon/daemon_address.hpp"

#include "common/core/file.hpp"
#include "common/core/hash.hpp"
#include "common/core/json.hpp"
#include "common/core/random.hpp"
#include "common/http/client.hpp"

namespace larkspur::user_daemon {

std::filesystem::path DaemonAddress::get_path(const Home& home) {
  return home.get_directory() / "daemon.json";
}

Result<DaemonAddress> DaemonAddress::find_running(const Home& home) {
  const auto failure = make_error(ErrorCode::kNotFound, "no daemon of this home answers");
  Json json = Json::parse(read_file(get_path(home), kKiB).value_or(""), nullptr, false);
  if (!json.is_object() || !json["authority"].is_string() || !json["token"].is_string())
    return failure;
  DaemonAddress address{json["authority"], json["token"]};
  const std::string challenge = encode_hex(SystemRandom().generate_bytes(16));
  const auto proof =
      http::fetch_url(fmt::format("http://{}/instance?{}", address.authority, challenge), 10s);
  if (proof == address.compute_proof(challenge)) return address;
  return failure;
}

Result<> DaemonAddress::write_announcement(const Home& home) const {
  return write_file(get_path(home), format_json({{"authority", authority}, {"token", token}}),
                    Overwrite::kYes);
}

std::string DaemonAddress::compute_proof(std::string_view challenge) const {
  return compute_hmac(token, challenge).to_hex();
}

}  // namespace larkspur::user_daemon
