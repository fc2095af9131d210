#include "client/app/transfer_output.hpp"

namespace larkspur::client_app {

void report_transfers(const Job& job, Direction direction, CommandOutput& output) {
  const TransferReport report = job.get_client().get_transfer_report(direction);
  output.json["bottleneck"] = get_bottleneck_name(report.bottleneck);
  Json& stages = output.json["stages"] = Json::object();
  for (const auto& [stage, percentiles] : report.stages) {
    stages[std::string(get_stage_name(stage))] = {{"p50_s", to_seconds(percentiles.p50)},
                                                  {"p99_s", to_seconds(percentiles.p99)}};
  }
}

}  // namespace larkspur::client_app
