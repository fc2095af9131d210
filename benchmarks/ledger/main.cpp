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

  size_t shard_index = 0;
  size_t shard_count = 1;
  CLI::App& nodes = add_command("nodes", "Answer lookups and censuses for the nodes", [&] {
    return benchmark::serve_nodes(options, shard_index, shard_count);
  });
  nodes.add_option("SHARD_INDEX", shard_index)->required();
  nodes.add_option("SHARD_COUNT", shard_count)->required()->check(CLI::PositiveNumber);

  benchmark::PaymentLoad load;
  CLI::App& pay = add_command("pay", "Pay at a fixed rate",
                              [&] { return benchmark::measure_payments(options, load); });
  CLI::App& upload = add_command("upload", "Pay as uploads do",
                                 [&] { return benchmark::measure_uploads(options, load); });
  for (CLI::App* command : {&pay, &upload}) {
    command->add_option("RATE", load.rate)->required()->check(CLI::Range(1, 1'000'000));
    command->add_option("SECONDS", load.duration_s)->required()->check(CLI::PositiveNumber);
    command->add_option("PAYER_COUNT", load.payer_count)
        ->check(CLI::Range(size_t{1}, benchmark::kPayerCount));
  }
  upload.add_option("--connect", load.ledger_endpoint, "HOST:PORT of a proxy for the ledger");
  pay.add_option("MIN_BATCH_SIZE", load.min_batch_size)->check(CLI::Range(1, 128));
  pay.add_option("MAX_BATCH_SIZE", load.max_batch_size)->check(CLI::Range(1, 128));
  pay.add_flag("--skewed", load.is_skewed, "Give the payers shares of a Zipf distribution");
  return program.run(argument_count, arguments);
}
