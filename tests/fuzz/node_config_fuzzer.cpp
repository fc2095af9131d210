// The node's TOML file and identity file. Accepted content survives a round trip.

#include "fuzz_target.hpp"
#include "node/app/config_file.hpp"
#include "node/app/identity_file.hpp"

namespace larkspur::fuzz {
namespace {

using namespace node_app;

constexpr std::string_view kPath = "/config/node.toml";

bool parse_toml(std::string_view text) {
  const Result<SettingValues> values = parse_config_file(text, kPath);
  if (!values || !parse_config(*values)) return false;
  check_invariant(parse_config_file(format_config_file(*values), kPath) == values,
                  "settings survive a round trip");
  return true;
}

bool parse_identity(std::string_view text) {
  const Result<IdentityFile> identity = IdentityFile::from_json(text);
  if (!identity) return false;
  const std::string json = identity->to_json();
  check_invariant(IdentityFile::from_json(json).value().to_json() == json,
                  "an identity survives a round trip");
  return true;
}

}  // namespace

std::vector<std::string> generate_seeds() {
  return {"data_dir = 'data'\r\ncapacity = \"1.5T\" # comment\r\nlisten = \"[::]:7400\"\r\n",
          "upload_limit = 1000000\nport_mapping = \"off\"\n",
          IdentityFile{.certificate = wire::Signed()}.to_json()};
}

bool run_input(std::string_view input) { return parse_toml(input) || parse_identity(input); }

}  // namespace larkspur::fuzz
