#include "benchmarks.hpp"
#include "common/cli/program.hpp"

int main(int argument_count, char** arguments) {
  using namespace larkspur;
  Program program("ledger_benchmark", "Measures a running ledger of a throwaway test network.");
  benchmark::AdminOptions options;
  program.get_root().add_option("--dir", options.directory, "The ledger's directory")->required();
  const auto add_command = [&](const std::string& name, const std::string& description,
                               std::function<Result<Json>()> run) -> CLI::App& {
    return program.add_command(program.get_root(), name, description, "make bench-ledger",
                               [run = std::move(run)]() -> Result<CommandOutput> {
                                 ASSIGN_OR_RETURN(const Json figures, run());
                                 return CommandOutput{figures, format_json(figures)};
                               });
  };

  add_command("register", "Register nodes and payers",
              [&] { return benchmark::register_participants(options); });
  add_command("epoch", "Close an epoch", [&] { return benchmark::measure_epoch(options); });
  add_command("audit", "Draw and record audits, without challenging nodes",
              [&] { return benchmark::measure_audits(options); });
  add_command("confirm", "Confirm all payments, without asking nodes",
              [&] { return benchmark::measure_confirmations(options); });
  add_command("census", "Rank signers and find copies among modelled nodes",
              benchmark::measure_census);
  int64_t payment_count = 0;
  int64_t batch_size = 128;
  for (CLI::App* command :
       {&add_command("load", "Store payments",
                     [&] { return benchmark::load_payments(options, payment_count, batch_size); }),
        &add_command("log", "Store and log payments", [&] {
          return benchmark::log_payments(options, payment_count, batch_size);
        })}) {
    command->add_option("COUNT", payment_count)->required();
    command->add_option("BATCH_SIZE", batch_size)->check(CLI::Range(1, 128));
  }

  int64_t rate = 0;
  int64_t duration_s = 0;
  CLI::App& pay = add_command("pay", "Pay at a fixed rate", [&] {
    return benchmark::measure_payments(options, rate, duration_s * 1s);
  });
  pay.add_option("RATE", rate)->required()->check(CLI::Range(128, 1'000'000));
  pay.add_option("SECONDS", duration_s)->required()->check(CLI::PositiveNumber);
  return program.run(argument_count, arguments);
}
