#include <fmt/format.h>

#include <numeric>

#include "common/core/units.hpp"
#include "ledger/accounting/registration_limits.hpp"
#include "ledger/app/admin_client.hpp"
#include "ledger/app/capacity_forecast.hpp"
#include "ledger/app/commands.hpp"
#include "ledger/app/formatting.hpp"
#include "ledger/app/repair_forecast.hpp"

namespace larkspur::ledger_app {
namespace {

struct StatusOptions {
  bool prints_metrics = false;
};

// Returns null for a zero `denominator`.
Json compute_ratio(int64_t numerator, int64_t denominator) {
  if (denominator == 0) return nullptr;
  return static_cast<double>(numerator) / static_cast<double>(denominator);
}

// Returns what the administrator should do about section_depth.
std::string advise_on_depth(const wire::Census& census, int section_depth) {
  if (census.splitting_node_count() > 0) return "wait: nodes are still moving to this depth";
  if (census.largest_section_node_count() < accounting::kSplitSectionNodeCount) return "keep";
  return fmt::format("raise: larkspur-ledger publish --param section_depth={}", section_depth + 1);
}

std::string advise_on_capacity(const CapacityForecast& forecast,
                               const NetworkParameters& parameters) {
  if (forecast.missing_capacity_bytes == 0) return "keep";
  std::string advice =
      fmt::format("add {} within {:.0f} days: larkspur-ledger invite",
                  format_size(forecast.missing_capacity_bytes), forecast.days_until_price_cap);
  if (parameters.max_position_count < kMaxPositionCount) {
    advice +=
        fmt::format("; to fill large disks: larkspur-ledger publish --param max_position_count={}",
                    kMaxPositionCount);
  }
  return advice;
}

Json describe_status(const wire::GetLedgerStatusResponse& response, const NetworkConfig& network) {
  const wire::BooksStatus& accounts = response.books();
  const wire::Census& census = response.census();
  const auto get_if_counted = [&](const auto& value) {
    return response.has_census() ? Json(value) : Json();
  };
  const auto forecast = forecast_capacity(accounts, census, network.parameters);
  const auto repair = forecast_repair(accounts, census, network.parameters);
  const std::vector histogram(census.copy_histogram().begin(), census.copy_histogram().end());
  const auto count_below = [&](size_t copy_count) {
    const auto counts = std::span(histogram).first(std::min(copy_count, histogram.size()));
    return std::reduce(counts.begin(), counts.end());
  };
  Json status = {
      {"reachable_node_count", get_if_counted(census.reachable_node_count())},
      {"registered_node_count", accounts.registered_node_count()},
      {"revoked_node_count", accounts.revoked_node_count()},
      {"suspended_node_count", accounts.suspended_node_count()},
      {"capacity_bytes", get_if_counted(census.capacity_bytes())},
      {"stored_bytes", get_if_counted(census.stored_bytes())},
      {"days_until_full", forecast ? Json(forecast->days_until_full) : Json()},
      {"days_until_price_cap", forecast ? Json(forecast->days_until_price_cap) : Json()},
      {"missing_capacity_bytes", forecast ? Json(forecast->missing_capacity_bytes) : Json()},
      {"capacity_advice",
       forecast ? Json(advise_on_capacity(*forecast, network.parameters)) : Json()},
      {"storm_repair_s", repair ? Json(repair->storm_repair_s) : Json()},
      {"days_until_slow_repair", repair ? Json(repair->days_until_slow_repair) : Json()},
      {"repair_advice", repair ? Json(repair->advice) : Json()},
      {"census_unix_time_s", get_if_counted(census.unix_time_s())},
      {"copy_histogram", get_if_counted(histogram)},
      {"at_risk_share",
       compute_ratio(count_below(network.parameters.group_size), count_below(histogram.size()))},
      {"unsent_chunk_count", get_if_counted(census.unsent_count())},
      {"undetermined_chunk_count", get_if_counted(census.undetermined_count())},
      {"sampled_chunk_count", accounts.sampled_chunk_count()},
      {"under_replicated_share",
       compute_ratio(accounts.under_replicated_count(), accounts.sampled_chunk_count())},
      {"missing_share", compute_ratio(accounts.missing_count(), accounts.sampled_chunk_count())},
      {"network_sequence", network.sequence},
      {"outdated_node_count", get_if_counted(census.outdated_node_count())},
      {"version_2_node_count", get_if_counted(census.version_2_node_count())},
      {"version_node_counts",
       get_if_counted(std::map<std::string, int64_t>(census.version_node_counts().begin(),
                                                     census.version_node_counts().end()))},
      {"pending_alert_count", accounts.pending_alert_count()},
      {"section_depth", network.parameters.section_depth},
      {"largest_section_node_count", get_if_counted(census.largest_section_node_count())},
      {"splitting_node_count", get_if_counted(census.splitting_node_count())},
      {"handing_off_node_count", get_if_counted(census.handing_off_node_count())},
      {"section_depth_advice",
       get_if_counted(advise_on_depth(census, network.parameters.section_depth))},
      {"epoch_number", accounts.epoch_number()},
      {"account_count", accounts.account_count()}};
  status.update(describe_totals(accounts.totals()));
  status["is_restore_pending"] = accounts.is_restore_pending();
  status["log_state"] = response.log().state();
  status["replica_count"] = response.log().replicas_size();
  status["listed_host_count"] = response.log().replicas_size() + response.log().spare_hosts_size();
  status["current_replica_count"] =
      std::ranges::count_if(response.log().replicas(), &wire::ReplicaSummary::is_admitted);
  if (!response.has_census()) status["census_error"] = response.census_error();
  return status;
}

std::string format_metrics(const Json& status) {
  std::string text;
  for (const auto& member : status.items()) {
    const Json& value = member.value();
    if (!value.is_number() && !value.is_boolean()) continue;
    text += fmt::format("# TYPE larkspur_ledger_{0} gauge\nlarkspur_ledger_{0} {1}\n", member.key(),
                        format_json(value.is_boolean() ? Json(value.get<int>()) : value));
  }
  text += "# TYPE larkspur_ledger_log_state gauge\n";
  for (const char* state :
       {"writing", "no_replica_set", "recovering", "no_quorum", "fenced", "standby"}) {
    text += fmt::format("larkspur_ledger_log_state{{state=\"{}\"}} {:d}\n", state,
                        status["log_state"] == state);
  }
  for (const char* name : {"capacity_advice", "repair_advice", "section_depth_advice"}) {
    if (status[name].is_null()) continue;
    text += fmt::format("# TYPE larkspur_ledger_has_{0} gauge\nlarkspur_ledger_has_{0} {1:d}\n",
                        name, status[name] != "keep");
  }
  const Json& histogram = status["copy_histogram"];
  if (!histogram.empty()) text += "# TYPE larkspur_ledger_copy_histogram gauge\n";
  for (size_t copy_count = 0; copy_count < histogram.size(); ++copy_count) {
    text += fmt::format("larkspur_ledger_copy_histogram{{copies=\"{}\"}} {}\n", copy_count,
                        format_json(histogram[copy_count]));
  }
  const Json& versions = status["version_node_counts"];
  if (!versions.empty()) text += "# TYPE larkspur_ledger_version_node_count gauge\n";
  for (const auto& member : versions.items()) {
    text += fmt::format("larkspur_ledger_version_node_count{{version=\"{}\"}} {}\n", member.key(),
                        format_json(member.value()));
  }
  return text;
}

Result<CommandOutput> run_status(const AdminOptions& admin, const StatusOptions& options) {
  ASSIGN_OR_RETURN(const auto client, AdminClient::create(admin));
  ASSIGN_OR_RETURN(const auto response, client->call(wire::GetLedgerStatusRequest()));
  const Json status = describe_status(response, client->get_network());
  if (options.prints_metrics) return CommandOutput{status, format_metrics(status)};
  return make_record_output(status, client->get_currency());
}

}  // namespace

void add_report_commands(CommandLine& command_line) {
  auto [status, status_options] = command_line.add_command(
      "status", "Show the nodes, their capacity, the health of the chunks and the totals",
      "--metrics > larkspur.prom", run_status);
  status.add_flag("--metrics", status_options.prints_metrics, "Print the Prometheus text format");
}

}  // namespace larkspur::ledger_app
