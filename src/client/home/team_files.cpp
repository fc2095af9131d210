#include "client/home/team_files.hpp"

#include <spdlog/spdlog.h>

#include "common/core/file.hpp"
#include "common/core/hash.hpp"
#include "common/core/unicode.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxRosterFileSize = 256 * kKiB;
constexpr const char* kRosterExtension = ".roster";
constexpr const char* kRetiredExtension = ".retired";

fs::path get_teams_directory(const Home& home) { return home.get_directory() / "teams"; }

fs::path get_team_path(const Home& home, const AccountId& team, std::string_view extension) {
  return get_teams_directory(home) / fmt::format("{:.32}{}", team.to_text(), extension);
}

Result<Team> read_team(const fs::path& path, const Secret& secret) {
  ASSIGN_OR_RETURN(const std::string bytes, read_file(path, kMaxRosterFileSize));
  ASSIGN_OR_RETURN(const auto envelope, parse_message<wire::Signed>(bytes));
  return Team::from_roster(envelope, secret);
}

Result<std::vector<fs::path>> list_team_files(const Home& home, std::string_view extension) {
  const fs::path directory = get_teams_directory(home);
  std::vector<fs::path> paths;
  if (is_absent(directory)) return paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    if (entry->path().extension() == extension) paths.push_back(entry->path());
  }
  if (error) return make_file_error(error, "list", directory);
  return paths;
}

// Copies the roster file, if it has readable bytes, to a name that depends on them.
Result<> retire_roster(const Home& home, const AccountId& team) {
  const auto bytes = read_file(get_team_path(home, team, kRosterExtension), kMaxRosterFileSize);
  if (!bytes) return {};
  const std::string suffix =
      fmt::format("-{:.16}{}", compute_sha256({*bytes}).to_hex(), kRetiredExtension);
  return write_file(get_team_path(home, team, suffix), *bytes, Overwrite::kYes);
}

Result<> add_retired_secrets(const Home& home, const Secret& secret, Team& team) {
  ASSIGN_OR_RETURN(const auto paths, list_team_files(home, kRetiredExtension));
  for (const fs::path& path : paths) {
    if (const Result<Team> retired = read_team(path, secret);
        retired && retired->get_id() == team.get_id())
      team.add_retired_secrets(*retired);
  }
  return {};
}

}  // namespace

fs::path get_team_state_path(const Home& home, const AccountId& team) {
  return get_team_path(home, team, ".sqlite");
}

Result<Team> write_team(const Home& home, Team team, const Secret& member_secret) {
  RETURN_IF_ERROR(ensure_directory(get_teams_directory(home)));
  const fs::path path = get_team_path(home, team.get_id(), kRosterExtension);
  if (const Result<Team> previous = read_team(path, member_secret);
      !previous || !team.list_absent_secrets(*previous).empty())
    RETURN_IF_ERROR(retire_roster(home, team.get_id()));
  RETURN_IF_ERROR(write_file(path, team.get_envelope().SerializeAsString(), Overwrite::kYes));
  RETURN_IF_ERROR(add_retired_secrets(home, member_secret, team));
  return team;
}

Result<> remove_team(const Home& home, const AccountId& team) {
  RETURN_IF_ERROR(retire_roster(home, team));
  const fs::path path = get_team_path(home, team, kRosterExtension);
  std::error_code error;
  fs::remove(path, error);
  if (error) return make_file_error(error, "remove", path);
  return {};
}

Result<std::vector<Team>> read_teams(const Home& home) {
  ASSIGN_OR_RETURN(const Secret secret, home.read_secret());
  ASSIGN_OR_RETURN(const auto paths, list_team_files(home, kRosterExtension));
  std::vector<Team> teams;
  for (const fs::path& path : paths) {
    if (Result<Team> team = read_team(path, secret)) {
      RETURN_IF_ERROR(add_retired_secrets(home, secret, teams.emplace_back(*std::move(team))));
    } else {
      spdlog::warn("ignoring '{}': {}", path.string(), team.error().message);
    }
  }
  std::ranges::sort(teams, {},
                    [](const Team& team) { return std::tie(team.get_name(), team.get_id()); });
  return teams;
}

bool has_team_name(const Team& team, std::string_view name) {
  return fold_case(clean_pasted_text(team.get_name())) == fold_case(clean_pasted_text(name));
}

Result<Team> find_team(const Home& home, std::string_view text) {
  ASSIGN_OR_RETURN(std::vector<Team> teams, read_teams(home));
  const Result<AccountId> account = AccountId::from_text(text);
  std::erase_if(teams, [&](const Team& team) {
    return account ? team.get_id() != *account : !has_team_name(team, text);
  });
  if (teams.size() == 1) return std::move(teams.front());
  if (teams.empty()) {
    return make_error(ErrorCode::kNotFound,
                      "this home has no team '{}'; `larkspur team list` fetches those that the "
                      "account has joined, and `larkspur team join TEAM_ACCOUNT` joins one",
                      text);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{} teams have the name '{}'; use the account that `larkspur team list` shows",
                    teams.size(), text);
}

}  // namespace larkspur
