#include "upload/source_upload.hpp"

#include "archive/repair.hpp"
#include "core/scope_exit.hpp"
#include "core/units.hpp"
#include "home/home_locks.hpp"
#include "session/path_output.hpp"
#include "upload/upload_sinks.hpp"

namespace larkspur {
namespace {

// An estimate comes from a sample of prices, so an upload is refused only if it is clearly over.
constexpr int64_t kEstimateMarginPercent = 10;

// Of a stored tree, only the parity and the manifest are unpaid.
constexpr uint64_t kStoredBytesPerNewChunk = 40 * kMiB;

constexpr Duration kSettlementTimeout = 30s;

class Upload {
 public:
  Upload(Session& session, const Source& source, VariantPolicy variants, CommandOutput& output)
      : session_(session), output_(output), source_(source), variants_(std::move(variants)) {}

  Task<Result<>> report_estimate(const UploadDestination& destination) {
    CountingSink sink(session_, variants_, std::numeric_limits<uint64_t>::max());
    CO_RETURN_IF_ERROR(co_await count_chunks(sink));
    const uint64_t size = session_.get_progress().get_completed();
    const uint64_t chunk_count = sink.get_chunk_count() + destination.estimate_chunk_count();
    const uint64_t unpaid_count = sink.get_unpaid_count() + destination.estimate_chunk_count();
    CO_ASSIGN_OR_RETURN(const CostEstimate cost, co_await estimate_cost(unpaid_count));
    output_.json.update({{"bytes", size},
                         {"chunk_count", chunk_count},
                         {"unpaid_chunk_count", unpaid_count},
                         {"estimated_amount", cost.expected_amount.value},
                         {"balance", cost.balance.value}});
    output_.text += fmt::format("{} in {}, {} unpaid. Estimated cost: {}. Balance: {}.\n",
                                format_size(size), format_count(chunk_count, "chunk"), unpaid_count,
                                session_.format_amount(cost.expected_amount),
                                session_.format_amount(cost.balance));
    co_return {};
  }

  // Refuses an upload that cannot be paid in full. Only if the funds might not suffice does it read
  // the source, to learn which chunks are already paid.
  Task<Result<>> check_funds(Amount balance, const UploadDestination& destination) {
    if (!source_.snapshot && !source_.stored_root) co_return {};
    const NetworkParameters& parameters = session_.get_network().parameters;
    const std::optional<Amount> max_total = session_.get_max_total();
    const Amount budget =
        max_total ? std::min(balance, *max_total - initial_statistics_.paid_amount) : balance;
    const uint64_t project_count = destination.estimate_chunk_count();
    const uint64_t max_count =
        project_count + (source_.snapshot ? estimate_max_chunk_count(*source_.snapshot)
                                          : source_.get_size() / kStoredBytesPerNewChunk + 3);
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
    // A source that is fully paid may already be in the project.
    const uint64_t unpaid_count =
        sink.get_unpaid_count() + (sink.get_unpaid_count() > 0 ? project_count : 0);
    if (unpaid_count <= affordable_count) co_return counted;
    const bool is_limit = budget < balance;
    co_return make_error(
        is_limit ? ErrorCode::kSpendingLimit : ErrorCode::kInsufficientFunds,
        "{0} is {1}, but this upload of {3} still needs at least {2}, at about {4} each; "
        "nothing was charged, and --dry-run shows the whole cost",
        is_limit ? "the rest of --max-total"
                 : "the balance of account " + session_.get_account().to_text(),
        session_.format_amount(budget), format_count(unpaid_count, "chunk"),
        format_size(source_.get_size()), session_.format_amount({mean_price}));
  }

  Task<Result<LinkPath>> save_source(UploadDestination& destination) {
    CO_ASSIGN_OR_RETURN(const auto lock, lock_source());
    CO_ASSIGN_OR_RETURN(const UploadLog log, co_await begin_upload());
    SavingSink sink(session_, variants_, log);
    std::optional<Link> link;
    const ScopeExit report([&] { report_upload(sink, link); });
    Result<LinkPath> location = co_await save_and_list(destination, log, sink, link);
    // The first error leaves other batches unanswered, and their payments belong to this source.
    if (!location && location.error().code != ErrorCode::kLedgerUnavailable)
      co_await session_.get_client().settle_payments(kSettlementTimeout);
    co_return location;
  }

  Task<Result<LinkPath>> label_copy(UploadDestination& destination, LinkPath location,
                                    bool is_verified) {
    CO_ASSIGN_OR_RETURN(const Entry copy, co_await session_.get_reader().open_entry(location));
    CO_ASSIGN_OR_RETURN(const auto lock, lock_source());
    CO_ASSIGN_OR_RETURN(const UploadLog log, co_await begin_upload());
    SavingSink sink(session_, variants_, log);
    const ScopeExit report([&] { report_further_payments(); });
    const SavedSource saved{Link{copy.record},        source_.name, 0,           0,       {}, log,
                            make_write_context(sink), std::nullopt, is_verified, location};
    CO_ASSIGN_OR_RETURN(location, co_await destination.add_source(saved));
    CO_RETURN_IF_ERROR(co_await destination.get_catalog().replicate_link(location.link));
    CO_RETURN_IF_ERROR(co_await log.finish_upload());
    co_return location;
  }

 private:
  Task<Result<UploadLog>> begin_upload() {
    return UploadLog::begin_upload(
        session_.get_state(),
        {.source = source_.path,
         .name = source_.name,
         .unix_time_s = to_unix_seconds(session_.get_loop().get_unix_time()),
         .size = source_.get_size(),
         .options = source_.options},
        source_.snapshot && source_.snapshot->get_entry_count() == 1 &&
            source_.snapshot->get_file_count() == 1);
  }

  // Adds to the output of an earlier Upload of the same source.
  void report_further_payments() {
    const ClientStatistics statistics = session_.get_client().get_statistics();
    const uint64_t count = statistics.paid_chunk_count - initial_statistics_.paid_chunk_count;
    const Amount amount = statistics.paid_amount - initial_statistics_.paid_amount;
    if (count == 0) return;
    output_.json["paid_chunk_count"] = output_.json.value("paid_chunk_count", uint64_t{0}) + count;
    output_.json["paid_amount"] = output_.json.value("paid_amount", int64_t{0}) + amount.value;
    output_.text += fmt::format("Paid {} for {} to rename the copy.\n",
                                session_.format_amount(amount), format_count(count, "chunk"));
  }

  Result<std::optional<LockFile>> lock_source() const {
    if (source_.path == "-") return std::nullopt;
    ASSIGN_OR_RETURN(const Home home, Home::locate(session_.get_options().home));
    const Digest id = compute_sha256({encode_big_endian(source_.get_size()), source_.path});
    auto lock = LockFile::acquire(
        home.get_state_path().replace_filename(fmt::format("upload-{:.16}.lock", id.to_hex())));
    if (lock) return std::optional(*std::move(lock));
    if (lock.error().code != ErrorCode::kBusy) return std::unexpected(lock.error());
    return make_error(ErrorCode::kBusy, "another command of this home is saving '{}'",
                      source_.path);
  }

  Task<Result<LinkPath>> save_and_list(UploadDestination& destination, const UploadLog& log,
                                       SavingSink& sink, std::optional<Link>& link) {
    CO_ASSIGN_OR_RETURN(link, co_await write_source("saving", sink));

    const SavedSource saved{
        *link,
        source_.name,
        session_.get_progress().get_completed(),
        sink.get_chunk_count(),
        sink.get_cost(),
        log,
        make_write_context(sink),
        source_.stored_root ? std::optional(Link{source_.stored_root->record}) : std::nullopt};
    CO_ASSIGN_OR_RETURN(LinkPath location, co_await destination.add_source(saved));
    link = location.link;
    if (!location.path.empty()) {
      set_name_member(output_.json, "path", location.path);
      output_.text += fmt::format("Its path in the project is '{}'.\n", escape_text(location.path));
    }
    CO_RETURN_IF_ERROR(co_await destination.get_catalog().replicate_link(*link));
    CO_RETURN_IF_ERROR(co_await log.finish_upload());
    co_return location;
  }

  WriteContext make_write_context(ChunkSink& sink) {
    return {session_.get_loop(), sink, session_.get_secret().derive_archive_key(),
            session_.get_progress().get_callback()};
  }

  Task<Result<Link>> write_source(std::string phase, ChunkSink& sink) {
    session_.get_progress().start_phase(std::move(phase), source_.get_size());
    const WriteContext context = make_write_context(sink);
    if (source_.snapshot) return write_tree(context, *source_.snapshot);
    if (source_.stored_root)
      return rewrite_tree(context, session_.get_reader(), *source_.stored_root);
    if (!source_.command_line.empty())
      return write_command_output(context, source_.command_line, source_.name, source_.stream_size);
    return write_stream(context, std::make_shared<File>(File::open_standard_input()), source_.name,
                        source_.stream_size);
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
    ClientStatistics statistics = session_.get_client().get_statistics();
    statistics.paid_chunk_count -= initial_statistics_.paid_chunk_count;
    statistics.paid_amount = statistics.paid_amount - initial_statistics_.paid_amount;
    const uint64_t size = session_.get_progress().get_completed();
    const double elapsed_s = session_.get_elapsed_seconds() - initial_elapsed_s_;
    if (link) output_.json["link"] = link->to_text();
    output_.json.update({{"bytes", size},
                         {"chunk_count", sink.get_chunk_count()},
                         {"paid_chunk_count", statistics.paid_chunk_count},
                         {"paid_amount", statistics.paid_amount.value},
                         {"prepaid_amount", sink.get_prepaid_amount().value},
                         {"sent_bytes", session_.get_sent_bytes() - initial_sent_bytes_},
                         {"elapsed_s", elapsed_s}});
    output_.text += fmt::format(
        "Saved {} in {} in {} ({}/s). Paid {} for {}.\n", format_size(size),
        format_count(sink.get_chunk_count(), "chunk"), format_duration(from_seconds(elapsed_s)),
        format_size(static_cast<uint64_t>(static_cast<double>(size) / elapsed_s)),
        session_.format_amount(statistics.paid_amount),
        format_count(statistics.paid_chunk_count, "chunk"));
    if (const Amount amount = session_.get_client().get_unconfirmed_amount(); amount > Amount()) {
      output_.json["unconfirmed_amount"] = amount.value;
      output_.text += fmt::format("The ledger has not answered whether it charged another {}.\n",
                                  session_.format_amount(amount));
    }
    output_.text += link ? link->to_text() + "\n"
                         : fmt::format(
                               "The upload is UNFINISHED, with {} prepaid. The same command "
                               "resumes it and pays for no chunk twice.\n",
                               session_.format_amount(sink.get_prepaid_amount()));
  }

  Session& session_;
  CommandOutput& output_;
  const Source& source_;
  VariantPolicy variants_;
  // The session's counters include its earlier sources.
  ClientStatistics initial_statistics_ = session_.get_client().get_statistics();
  uint64_t initial_sent_bytes_ = session_.get_sent_bytes();
  double initial_elapsed_s_ = session_.get_elapsed_seconds();
};

}  // namespace

Task<Result<>> estimate_upload(Session& session, const Source& source,
                               const UploadDestination& destination, CommandOutput& output) {
  CO_ASSIGN_OR_RETURN(auto variants, co_await load_variant_policy(session));
  Upload upload(session, source, std::move(variants), output);
  co_return co_await upload.report_estimate(destination);
}

Task<Result<LinkPath>> label_project_copy(Session& session, const Source& source,
                                          UploadDestination& destination, LinkPath location,
                                          bool is_verified, CommandOutput& output) {
  CO_ASSIGN_OR_RETURN(auto variants, co_await load_variant_policy(session));
  Upload upload(session, source, std::move(variants), output);
  co_return co_await upload.label_copy(destination, std::move(location), is_verified);
}

Task<Result<LinkPath>> upload_source(Session& session, const Source& source,
                                     UploadDestination& destination, CommandOutput& output) {
  session.enable_offline_wait();
  const SharedResult<wire::OpenAccountResponse> account_result(session.get_loop());
  TaskScope account_call(session.get_loop());
  account_call.spawn(
      forward_result(session.call_ledger(wire::OpenAccountRequest()), account_result));
  CO_ASSIGN_OR_RETURN(auto variants, co_await load_variant_policy(session));
  CO_ASSIGN_OR_RETURN(const auto account, co_await account_result.wait_for_result());
  Upload upload(session, source, std::move(variants), output);
  CO_RETURN_IF_ERROR(co_await upload.check_funds({account.balance()}, destination));
  co_return co_await upload.save_source(destination);
}

}  // namespace larkspur
