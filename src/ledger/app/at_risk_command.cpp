#include <spdlog/spdlog.h>

#include <deque>
#include <map>
#include <unordered_map>

#include "ledger/app/admin_client.hpp"
#include "ledger/app/commands.hpp"
#include "ledger/app/formatting.hpp"
#include "ledger/app/resumable_scan.hpp"

namespace larkspur::ledger_app {
namespace {

constexpr size_t kRangeCount = 256;
constexpr size_t kConcurrency = 16;
constexpr size_t kMaxListedChunkCount = 100'000;

struct AtRiskOptions {
  std::optional<uint32_t> min_copy_count;
  ScanOptions scan{5min};
};

enum class Finding : uint8_t { kUnderReplicated, kMissing, kUnsent, kUndetermined };

Finding classify_chunk(const wire::ChunkAtRisk& chunk) {
  if (chunk.is_unsent()) return Finding::kUnsent;
  if (chunk.is_undetermined()) return Finding::kUndetermined;
  return chunk.copy_count() == 0 ? Finding::kMissing : Finding::kUnderReplicated;
}

struct PayerRisk {
  int64_t chunk_count = 0;
  int64_t missing_count = 0;
  int64_t unsent_count = 0;
  int64_t undetermined_count = 0;
  uint32_t fewest_copy_count = std::numeric_limits<uint32_t>::max();
  // The payment times tell the payer which uploads to verify.
  int64_t first_unix_time_s = std::numeric_limits<int64_t>::max();
  int64_t last_unix_time_s = 0;

  void add_chunk(const wire::ChunkAtRisk& chunk) {
    first_unix_time_s = std::min(first_unix_time_s, chunk.payment_unix_time_s());
    last_unix_time_s = std::max(last_unix_time_s, chunk.payment_unix_time_s());
    add_to_counts(classify_chunk(chunk), 1);
    if (!chunk.is_unsent() && !chunk.is_undetermined())
      fewest_copy_count = std::min(fewest_copy_count, chunk.copy_count());
  }

  void add_to_counts(Finding finding, int64_t count) {
    if (finding == Finding::kUnsent) unsent_count += count;
    if (finding == Finding::kUndetermined) undetermined_count += count;
    if (finding == Finding::kMissing) missing_count += count;
    if (finding == Finding::kMissing || finding == Finding::kUnderReplicated) chunk_count += count;
  }
};

// The address ranges that a pass has not finished: the first byte, and the last checked address in
// hexadecimal.
using RangeQueue = std::deque<std::pair<uint32_t, std::string>>;

struct RiskReport {
  PayerRisk total;
  std::map<std::string, PayerRisk> payers;
  std::map<std::string, nlohmann::json> chunks;  // By address.
  int64_t checked_chunk_count = 0;
  bool is_complete = false;
  bool is_outage_complete = false;
  // By the prefix of each chunk that a later pass can repeat, whose observation then counts.
  std::unordered_map<Position, Finding> findings;
  bool is_resumable = false;
  RangeQueue ranges;

  void add_page(const wire::ListAtRiskResponse& page, bool is_outage_only) {
    if (!is_outage_only) checked_chunk_count += page.checked_chunk_count();
    for (const wire::ChunkAtRisk& chunk : page.items()) {
      const Position prefix =
          ChunkAddress::from_bytes(chunk.address()).value_or(ChunkAddress()).get_prefix();
      const auto earlier = findings.find(prefix);
      for (PayerRisk* risk : {&total, &payers[chunk.payer()]}) {
        if (earlier != findings.end()) risk->add_to_counts(earlier->second, -1);
        risk->add_chunk(chunk);
      }
      if (is_outage_only || is_resumable) findings[prefix] = classify_chunk(chunk);
      const std::string address = encode_hex(chunk.address());
      chunks.erase(address);
      if (chunk.is_unsent() || chunks.size() == kMaxListedChunkCount) continue;
      chunks[address] = {{"address", address},
                         {"payer", chunk.payer()},
                         {"copy_count", chunk.copy_count()},
                         {"is_undetermined", chunk.is_undetermined()}};
    }
  }
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PayerRisk, chunk_count, missing_count, unsent_count,
                                   undetermined_count, fewest_copy_count, first_unix_time_s,
                                   last_unix_time_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RiskReport, total, payers, chunks, checked_chunk_count,
                                   is_outage_complete, findings, ranges)

// Takes one page from each of the next ranges, so that a pass that ends early has covered all
// sections. Without any range left, it starts a pass.
Result<> scan_pages(AdminClient& client, uint32_t min_copy_count, bool is_outage_only,
                    RiskReport& report) {
  const bool awaits_census = report.ranges.empty() && is_outage_only;
  if (report.ranges.empty()) {
    for (uint32_t index = 0; index < kRangeCount; ++index) report.ranges.emplace_back(index, "");
  }
  std::vector<wire::ListAtRiskRequest> requests(
      awaits_census ? 1 : std::min(report.ranges.size(), kConcurrency));
  for (size_t index = 0; index < requests.size(); ++index) {
    requests[index].set_first_byte(report.ranges[index].first);
    requests[index].set_after_address(decode_hex(report.ranges[index].second).value_or(""));
    requests[index].set_min_copy_count(min_copy_count);
    requests[index].set_is_outage_only(is_outage_only);
    requests[index].set_awaits_census(awaits_census);
  }
  for (const auto& response : client.call_concurrently(requests)) {
    ASSIGN_OR_RETURN(const wire::ListAtRiskResponse page, response);
    report.add_page(page, is_outage_only);
    if (!page.last_address().empty())
      report.ranges.emplace_back(report.ranges.front().first, encode_hex(page.last_address()));
    report.ranges.pop_front();
  }
  return {};
}

Result<RiskReport> scan_payments(AdminClient& client, uint32_t min_copy_count,
                                 ResumableScan& scan) {
  ASSIGN_OR_RETURN(const nlohmann::json state, scan.load_state());
  RiskReport report = state.is_null() ? RiskReport() : state.get<RiskReport>();
  report.is_resumable = scan.has_progress_file();
  while (!report.is_complete && scan.has_time_left()) {
    RETURN_IF_ERROR(scan.save_state_if_due([&] { return nlohmann::json(report); }));
    const bool is_outage_only = !report.is_outage_complete;
    if (const auto result = scan_pages(client, min_copy_count, is_outage_only, report); !result) {
      RETURN_IF_ERROR(scan.save_state(nlohmann::json(report)));
      return std::unexpected(result.error());
    }
    (is_outage_only ? report.is_outage_complete : report.is_complete) = report.ranges.empty();
  }
  if (!report.is_complete) {
    RETURN_IF_ERROR(scan.save_state(nlohmann::json(report)));
    report.is_outage_complete &= state.is_null();
    return report;
  }
  // Nodes may have failed since the earlier runs.
  for (bool has_ranges = !state.is_null(); has_ranges; has_ranges = !report.ranges.empty())
    RETURN_IF_ERROR(scan_pages(client, min_copy_count, true, report));
  RETURN_IF_ERROR(scan.remove_state());
  return report;
}

// A monitor cannot list the accounts, and so gets the payers without their labels.
Result<std::vector<wire::AccountSummary>> list_visible_accounts(AdminClient& client,
                                                                const RiskReport& report) {
  auto accounts = client.list_accounts(true);
  if (accounts || accounts.error().code != ErrorCode::kPermissionDenied) return accounts;
  std::vector<wire::AccountSummary> payers;
  for (const auto& [account, risk] : report.payers) payers.emplace_back().set_account(account);
  return payers;
}

Result<Json> describe_payers(AdminClient& client, const RiskReport& report) {
  ASSIGN_OR_RETURN(const auto accounts, list_visible_accounts(client, report));
  Json rows = Json::array();
  for (const wire::AccountSummary& account : accounts) {
    const auto found = report.payers.find(account.account());
    if (found == report.payers.end()) continue;
    const PayerRisk& risk = found->second;
    rows.push_back(
        {{"account", account.account()},
         {"at_risk_count", risk.chunk_count},
         {"missing_count", risk.missing_count},
         {"unsent_count", risk.unsent_count},
         {"undetermined_count", risk.undetermined_count},
         {"fewest_copy_count", risk.chunk_count > 0 ? Json(risk.fewest_copy_count) : Json()},
         {"first_paid", format_unix_time(risk.first_unix_time_s)},
         {"last_paid", format_unix_time(risk.last_unix_time_s)},
         {"label", account.label()}});
  }
  return rows;
}

Result<CommandOutput> run_at_risk(const AdminOptions& admin, const AtRiskOptions& options) {
  ASSIGN_OR_RETURN(const auto client, AdminClient::create(admin));
  const uint32_t min_copy_count =
      options.min_copy_count.value_or(client->get_network().parameters.group_size);
  ResumableScan scan(options.scan, fmt::format("at-risk 2 {} {}", client->get_network().id.to_hex(),
                                               min_copy_count));
  ASSIGN_OR_RETURN(const RiskReport report, scan_payments(*client, min_copy_count, scan));
  if (report.total.undetermined_count > 0) {
    spdlog::warn(
        "{} paid chunks have no copy and were never seen, so they are either lost or were "
        "never sent; their payers can tell with `larkspur verify --all`",
        report.total.undetermined_count);
  }
  ASSIGN_OR_RETURN(const Json payers, describe_payers(*client, report));
  CommandOutput output =
      make_record_output({{"checked_chunk_count", report.checked_chunk_count},
                          {"is_complete", report.is_complete},
                          {"is_outage_complete", report.is_outage_complete},
                          {"min_copy_count", min_copy_count},
                          {"at_risk_count", report.total.chunk_count},
                          {"missing_count", report.total.missing_count},
                          {"unsent_count", report.total.unsent_count},
                          {"undetermined_count", report.total.undetermined_count}});
  if (!report.is_complete) {
    output.error = {ErrorCode::kTimeout,
                    fmt::format("only {} chunks were checked within --max-duration, so further "
                                "payers may be at risk; {}",
                                report.checked_chunk_count, scan.get_advice())};
  }
  output.json["payers"] = payers;
  Json& chunks = output.json["chunks"] = Json::array();
  for (const auto& [address, chunk] : report.chunks) chunks.push_back(Json(chunk));
  if (!payers.empty()) output.text += "\n" + make_table_output("payers", payers).text;
  return output;
}

}  // namespace

void add_at_risk_command(CommandLine& command_line) {
  const auto [command, options] = command_line.add_command(
      "at-risk", "Find the chunks that have too few reachable copies now, and their payers",
      "--min-copies 3", run_at_risk);
  command
      .add_option("--min-copies", options.min_copy_count,
                  "A chunk with fewer copies is at risk (default: group_size)")
      ->check(CLI::Range(1, 16));
  add_scan_options(command, options.scan, "5m");
}

}  // namespace larkspur::ledger_app
