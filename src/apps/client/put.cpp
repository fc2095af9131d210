#include "apps/client/put.hpp"

#include "apps/client/catalog.hpp"
#include "apps/client/upload_sinks.hpp"
#include "apps/client/verify.hpp"
#include "archive/writer.hpp"
#include "core/scope_exit.hpp"
#include "core/units.hpp"

namespace larkspur::client_app {
namespace {

// An estimate comes from a sample of prices, so an upload is refused only if it is clearly over.
constexpr int64_t kEstimateMarginPercent = 10;

// A tree, or standard input.
struct Source {
  std::string path;  // Absolute, or "-".
  std::string name;
  std::optional<SourceSnapshot> snapshot;

  uint64_t get_size() const { return snapshot ? snapshot->get_size() : 0; }
};

Task<Result<Source>> open_source(Session& session, const PutOptions& options) {
  if (options.path == "-") {
    if (options.should_verify) {
      co_return make_error(ErrorCode::kInvalidArgument, "--verify cannot reread standard input");
    }
    co_return Source{.path = "-", .name = options.name.empty() ? "stdin" : options.name};
  }
  session.get_progress().start_phase("scanning");
  CO_ASSIGN_OR_RETURN(auto snapshot,
                      co_await SourceSnapshot::scan_tree(session.get_loop(), options.path));
  std::error_code ignored;
  const std::filesystem::path path = std::filesystem::canonical(options.path, ignored);
  co_return Source{path, options.name.empty() ? path.filename().string() : options.name,
                   std::move(snapshot)};
}

class Upload {
 public:
  Upload(Session& session, Source source, VariantPolicy variants)
      : session_(session),
        output_(session.get_report().get_output()),
        source_(std::move(source)),
        variants_(std::move(variants)) {}

  const Source& get_source() const { return source_; }

  Task<Result<>> report_estimate() {
    CountingSink sink(session_, variants_, std::numeric_limits<uint64_t>::max());
    CO_RETURN_IF_ERROR(co_await count_chunks(sink));
    const uint64_t size = session_.get_progress().get_completed();
    CO_ASSIGN_OR_RETURN(const CostEstimate cost, co_await estimate_cost(sink.get_unpaid_count()));
    output_.json = {{"bytes", size},
                    {"chunk_count", sink.get_chunk_count()},
                    {"unpaid_chunk_count", sink.get_unpaid_count()},
                    {"estimated_amount", cost.expected_amount.value},
                    {"balance", cost.balance.value}};
    output_.text =
        fmt::format("{} in {} chunks, of which {} are unpaid. Estimated cost: {}. Balance: {}.",
                    format_size(size), sink.get_chunk_count(), sink.get_unpaid_count(),
                    cost.expected_amount.value, cost.balance.value);
    co_return {};
  }

  // Refuses an upload that cannot be paid in full. Only if the funds might not suffice does it read
  // the source, to learn which chunks are already paid.
  Task<Result<>> check_funds(Amount balance) {
    if (!source_.snapshot) co_return {};
    const NetworkParameters& parameters = session_.get_network().parameters;
    const Amount budget = std::min(balance, session_.get_options().max_total.value_or(balance));
    const uint64_t max_count = estimate_max_chunk_count(*source_.snapshot);
    if (std::cmp_less_equal(max_count, budget.value / parameters.price_ceiling.value)) co_return {};
    const Result<CostEstimate> cost = co_await estimate_cost(max_count);
    if (!cost) co_return co_await check_fully_paid(cost.error());
    if (cost->expected_amount <= budget) co_return {};

    const int64_t mean_price = cost->expected_amount.value / static_cast<int64_t>(max_count);
    const int64_t low_price =
        std::max(parameters.price_floor.value, mean_price * (100 - kEstimateMarginPercent) / 100);
    const uint64_t affordable_count = std::max<int64_t>(budget.value, 0) / low_price;
    CountingSink sink(session_, variants_, affordable_count);
    const Result<> counted = co_await count_chunks(sink);
    if (sink.get_unpaid_count() <= affordable_count) co_return counted;
    const bool is_limit = budget < balance;
    co_return make_error(
        is_limit ? ErrorCode::kSpendingLimit : ErrorCode::kInsufficientFunds,
        "{} is {}, but at least {} chunks of this upload of {} are unpaid, at about {} each; "
        "nothing was charged, and --dry-run shows the whole cost",
        is_limit ? "--max-total" : "the balance of account " + session_.get_account().to_text(),
        budget.value, sink.get_unpaid_count(), format_size(source_.get_size()), mean_price);
  }

  Task<Result<Link>> save_source() {
    const int64_t start_time = to_unix_seconds(session_.get_loop().get_unix_time());
    CO_ASSIGN_OR_RETURN(
        const UploadLog log,
        co_await UploadLog::begin_upload(session_.get_state(), {.source = source_.path,
                                                                .name = source_.name,
                                                                .unix_time_s = start_time,
                                                                .size = source_.get_size()}));
    SavingSink sink(session_, variants_, log);
    std::optional<Link> link;
    const ScopeExit report([&] { report_upload(sink, link); });
    CO_ASSIGN_OR_RETURN(link, co_await write_source("saving", sink));

    wire::CatalogEntry entry;
    entry.set_link(link->to_text());
    entry.set_name(source_.name);
    entry.set_unix_time_s(to_unix_seconds(session_.get_loop().get_unix_time()));
    entry.set_size(session_.get_progress().get_completed());
    entry.set_chunk_count(sink.get_chunk_count());
    entry.set_cost(sink.get_cost().value);
    CO_RETURN_IF_ERROR(co_await add_to_catalog(session_, std::move(entry)));
    CO_RETURN_IF_ERROR(co_await log.finish_upload());
    co_return *link;
  }

 private:
  Task<Result<Link>> write_source(std::string phase, ChunkSink& sink) {
    Progress& progress = session_.get_progress();
    progress.start_phase(std::move(phase), source_.get_size());
    const WriteContext context{session_.get_loop(), sink,
                               session_.get_secret().derive_archive_key(), progress.get_callback()};
    if (source_.snapshot) return write_tree(context, *source_.snapshot);
    return write_stream(context, std::make_shared<File>(File::open_standard_input()), source_.name);
  }

  Task<Result<>> count_chunks(CountingSink& sink) {
    CO_RETURN_IF_ERROR(co_await write_source("counting", sink));
    co_return {};
  }

  // A fully paid upload needs no price, so `estimate_error` applies only if a chunk is unpaid.
  Task<Result<>> check_fully_paid(Error estimate_error) {
    if (estimate_error.code == ErrorCode::kPriceTooHigh ||
        estimate_error.code == ErrorCode::kNetworkFull) {
      CountingSink sink(session_, variants_, 0);
      const Result<> counted = co_await count_chunks(sink);
      if (sink.get_unpaid_count() == 0) co_return counted;
    }
    co_return std::unexpected(std::move(estimate_error));
  }

  Task<Result<CostEstimate>> estimate_cost(uint64_t chunk_count) {
    return session_.get_retry_policy().run_with_retries(
        [this, chunk_count] { return session_.get_client().estimate_cost(chunk_count); },
        ErrorCode::kNetworkFull);
  }

  // Also runs for a failed or interrupted upload, which may have spent money.
  void report_upload(const SavingSink& sink, const std::optional<Link>& link) {
    const ClientStatistics statistics = session_.get_client().get_statistics();
    const uint64_t size = session_.get_progress().get_completed();
    const double elapsed_s = session_.get_elapsed_seconds();
    if (link) output_.json["link"] = link->to_text();
    output_.json.update({{"bytes", size},
                         {"chunk_count", sink.get_chunk_count()},
                         {"paid_chunk_count", statistics.paid_chunk_count},
                         {"paid_amount", statistics.paid_amount.value},
                         {"prepaid_amount", sink.get_prepaid_amount().value},
                         {"sent_bytes", session_.get_sent_bytes()},
                         {"elapsed_s", elapsed_s}});
    output_.text = fmt::format(
        "Saved {} in {} chunks in {} ({}/s). Paid {} for {} chunks.\n", format_size(size),
        sink.get_chunk_count(), format_duration(from_seconds(elapsed_s)),
        format_size(static_cast<uint64_t>(static_cast<double>(size) / elapsed_s)),
        statistics.paid_amount.value, statistics.paid_chunk_count);
    output_.text += link ? link->to_text() + "\n"
                         : fmt::format(
                               "The upload is UNFINISHED, with {} prepaid. The same command "
                               "resumes it and pays for no chunk twice.\n",
                               sink.get_prepaid_amount().value);
  }

  Session& session_;
  CommandOutput& output_;
  Source source_;
  VariantPolicy variants_;
};

}  // namespace

Task<Result<>> run_put(Session& session, PutOptions options) {
  CO_ASSIGN_OR_RETURN(Source source, co_await open_source(session, options));
  auto connection = session.get_client().connect_to_nodes();
  connection.start();
  session.get_progress().start_phase("connecting");
  // A ledger answers this without its database. That first success makes the other calls wait
  // through a database failover instead of failing.
  TaskScope beacon_call(session.get_loop());
  beacon_call.spawn(forward_result(session.call_ledger(wire::GetBeaconRequest()),
                                   SharedResult<wire::GetBeaconResponse>(session.get_loop())));
  CO_ASSIGN_OR_RETURN(const auto account, co_await session.call_ledger(wire::OpenAccountRequest()));
  CO_ASSIGN_OR_RETURN(auto variants, co_await load_variant_policy(session));
  Upload upload(session, std::move(source), std::move(variants));
  if (options.is_dry_run) co_return co_await upload.report_estimate();

  CO_RETURN_IF_ERROR(co_await upload.check_funds({account.balance()}));
  CO_ASSIGN_OR_RETURN(const Link link, co_await upload.save_source());
  if (!options.should_verify) co_return {};
  co_return co_await verify_new_upload(session, link, *upload.get_source().snapshot);
}

}  // namespace larkspur::client_app
