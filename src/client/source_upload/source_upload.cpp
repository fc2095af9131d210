#include "client/source_upload/source_upload.hpp"

#include "client/archive/repair.hpp"
#include "client/home/home_locks.hpp"
#include "client/home/record_cipher.hpp"
#include "client/source_upload/stored_stripes.hpp"
#include "common/core/scope_exit.hpp"
#include "common/core/units.hpp"
#include "common/rpc/wallet_rpc.hpp"

namespace larkspur {
namespace {

// An estimate comes from a sample of prices, so an upload is refused only if it is clearly over.
constexpr int64_t kEstimateMarginPercent = 10;

// Of a stored tree, only the parity and the manifest are unpaid.
constexpr uint64_t kStoredBytesPerNewChunk = 40 * kMiB;

constexpr Duration kSettlementTimeout = 30s;

// The runs of one upload in different homes have labels that differ only in their charge token.
std::function<std::string(int64_t)> prepare_payment_label(Job& job, const Source& source) {
  constexpr size_t kMaxFieldSize = 280;
  static_assert(2 * kMaxFieldSize + 64 <= kMaxPaymentLabelSize);
  wire::PaymentLabel label;
  label.set_token(source.snapshot ? static_cast<int64_t>(source.get_size())
                                  : to_unix_seconds(job.get_loop().get_unix_time()));
  label.set_name(source.name.substr(0, kMaxFieldSize));
  label.set_project_path(source.options.project_path().substr(0, kMaxFieldSize));
  return [label, cipher = make_label_cipher(job.get_secret().derive_catalog_key())](int64_t token) {
    wire::PaymentLabel complete_label = label;
    complete_label.set_charge_token(token);
    return cipher.encrypt_record(complete_label.SerializeAsString());
  };
}

class Upload {
 public:
  Upload(Job& job, const Source& source, VariantPolicy variants)
      : job_(job), source_(source), variants_(std::move(variants)) {}

  Task<Result<UploadEstimate>> compute_estimate(const UploadDestination& destination) {
    CountingSink sink(job_, variants_, std::numeric_limits<uint64_t>::max());
    UploadEstimate estimate;
    if (!source_.is_empty_update()) {
      CO_RETURN_IF_ERROR(co_await write_source("counting", sink, estimate.size));
      estimate.chunk_count = sink.get_chunk_count() + destination.estimate_chunk_count();
      estimate.unpaid_chunk_count = sink.get_unpaid_count() + destination.estimate_chunk_count();
    }
    CO_ASSIGN_OR_RETURN(estimate.cost, co_await estimate_cost(estimate.unpaid_chunk_count));
    co_return estimate;
  }

  // Refuses an upload that cannot be paid in full. Only if the funds might not suffice does it read
  // the source, to learn which chunks are already paid.
  Task<Result<>> check_funds(const wire::OpenAccountResponse& account,
                             const UploadDestination& destination) {
    if ((!source_.snapshot && !source_.stored_root) || source_.is_empty_update()) co_return {};
    const NetworkParameters& parameters = job_.get_network().parameters;
    const bool has_member_limit =
        account.has_remaining_budget() && account.remaining_budget() < account.balance();
    const Amount balance{has_member_limit ? account.remaining_budget() : account.balance()};
    const Budget& limits = *job_.get_budget();
    const Amount budget =
        limits.max_total ? std::min(balance, *limits.max_total - limits.paid_amount) : balance;
    const uint64_t project_count = destination.estimate_chunk_count();
    uint64_t max_count =
        project_count + (source_.snapshot ? estimate_max_chunk_count(source_.get_tree())
                                          : source_.get_size() / kStoredBytesPerNewChunk + 3);
    // A resumed upload would otherwise read all of a source whose rest the balance can pay.
    CO_ASSIGN_OR_RETURN(const auto unfinished, co_await list_unfinished_uploads(job_.get_state()));
    for (const UnfinishedUpload& upload : unfinished) {
      if (upload.source != source_.path || upload.size != source_.get_size() ||
          upload.card_id != source_.card_id)
        continue;
      max_count -= std::min(upload.saved_size / kMaxChunkSize, max_count - 1);
    }
    if (std::cmp_less_equal(max_count, budget.value / parameters.price_ceiling.value)) co_return {};
    const Result<CostEstimate> cost = co_await estimate_cost(max_count);
    if (!cost) co_return co_await check_fully_paid(cost.error());
    if (cost->expected_amount <= budget) co_return {};

    const int64_t mean_price = cost->expected_amount.value / static_cast<int64_t>(max_count);
    const int64_t low_price =
        std::max(parameters.price_floor.value, mean_price * (100 - kEstimateMarginPercent) / 100);
    const uint64_t affordable_count = std::max<int64_t>(budget.value, 0) / low_price;
    CountingSink sink(job_, variants_, affordable_count);
    const Result<> counted = co_await count_chunks(sink);
    // A source that is fully paid may already be in the project.
    const uint64_t unpaid_count =
        sink.get_unpaid_count() + (sink.get_unpaid_count() > 0 ? project_count : 0);
    if (unpaid_count <= affordable_count) co_return counted;
    const bool is_limit = budget < balance;
    co_return make_error(
        is_limit || has_member_limit ? ErrorCode::kSpendingLimit : ErrorCode::kInsufficientFunds,
        "{0} is {1}, but this upload of {3} still needs at least {2}, at about {4} each; "
        "nothing was charged, and --dry-run shows the whole cost",
        is_limit ? "the rest of --max-total"
        : has_member_limit
            ? "the rest of this member's budget"
            : "the balance of account " + job_.get_secret().derive_account_id().to_text(),
        job_.format_amount(budget), format_count(unpaid_count, "chunk"),
        format_size(source_.get_upload_size()), job_.format_amount({mean_price}));
  }

  Task<Result<LinkPath>> save_source(UploadDestination& destination,
                                     std::shared_ptr<UploadSummary> summary) {
    CO_ASSIGN_OR_RETURN(const auto lock, lock_source());
    CO_RETURN_IF_ERROR(co_await open_sink(summary));
    summary->has_started = true;
    const ScopeExit stop_clock(
        [&] { summary->elapsed_time = job_.get_loop().get_time() - start_time_; });
    Result<LinkPath> location = co_await save_and_list(destination, summary);
    // The first error leaves other batches unanswered, and their payments belong to this source.
    if (!location && location.error().code != ErrorCode::kLedgerUnavailable)
      co_await job_.get_client().settle_payments(*job_.get_budget(), kSettlementTimeout);
    co_return location;
  }

  Task<Result<LinkPath>> label_copy(UploadDestination& destination, LinkPath location,
                                    bool is_verified, std::shared_ptr<UploadSummary> summary) {
    CO_RETURN_IF_ERROR(job_.get_session().check_role(wire::TEAM_ROLE_OWNER, "renaming a copy"));
    CO_ASSIGN_OR_RETURN(const Entry copy, co_await job_.get_reader().open_entry(location));
    CO_ASSIGN_OR_RETURN(const auto lock, lock_source());
    CO_ASSIGN_OR_RETURN(UploadLog log, co_await begin_upload(job_, source_));
    SavingSink sink(job_, variants_, std::move(log), std::move(summary));
    const SavedSource saved{.link = Link{copy.record},
                            .name = source_.name,
                            .log = sink.get_log(),
                            .context = make_write_context(sink),
                            .is_verified = is_verified,
                            .copy_location = location,
                            .root = get_source_root()};
    CO_ASSIGN_OR_RETURN(location, co_await destination.add_source(saved));
    CO_RETURN_IF_ERROR(co_await destination.get_catalog().replicate_link(job_, location.link));
    CO_RETURN_IF_ERROR(co_await sink.get_log().finish_upload());
    co_return location;
  }

 private:
  std::filesystem::path get_source_root() const {
    return source_.snapshot ? source_.snapshot->get_root() : std::filesystem::path();
  }

  // Another card may have the same names, sizes and times, which are all that a read checks.
  Task<Result<>> check_same_card() const {
    const auto& identity = source_.is_partial ? source_.additions_identity : source_.identity;
    if (!identity) co_return {};
    co_return co_await check_source_identity(job_.get_loop(), source_.get_tree(), *identity);
  }

  Result<std::optional<LockFile>> lock_source() const {
    if (source_.path == "-") return std::nullopt;
    const Home& home = job_.get_session().get_home();
    const Digest id =
        compute_sha256({encode_big_endian(source_.get_size()), source_.path, source_.card_id});
    auto lock = LockFile::acquire(
        home.get_state_path().replace_filename(fmt::format("upload-{:.16}.lock", id.to_hex())));
    if (lock) return std::optional(*std::move(lock));
    if (lock.error().code != ErrorCode::kBusy) return std::unexpected(lock.error());
    return make_error(ErrorCode::kBusy, "another command of this home is saving '{}'",
                      source_.path);
  }

  Task<Result<>> open_sink(std::shared_ptr<UploadSummary> summary) {
    sink_.reset();
    CO_ASSIGN_OR_RETURN(UploadLog log, co_await begin_upload(job_, source_));
    sink_.emplace(job_, variants_, std::move(log), std::move(summary), source_.on_input_ended);
    co_return {};
  }

  // A resumed upload first saves the data that the earlier runs seem to lack, so that it sends at
  // once. Its link comes only from the second pass, which skips nothing that is in doubt.
  Task<Result<Link>> save_content(std::shared_ptr<UploadSummary> summary) {
    if (source_.snapshot) sink_->announce_size(source_.get_upload_size());
    const bool is_resumed = source_.snapshot && sink_->get_log().has_earlier_stripes();
    StoredStripes::Policy policy;
    if (is_resumed) {
      StoredStripes stripes(*sink_, policy);
      CO_RETURN_IF_ERROR(
          co_await write_tree_data(start_pass("saving", *sink_, summary->saved_size, &stripes),
                                   source_.get_tree(), source_.layout));
      CO_RETURN_IF_ERROR(co_await stripes.wait_for_records());
      policy = stripes.plan_second_pass(source_.snapshot->get_findings());
      CO_RETURN_IF_ERROR(co_await open_sink(summary));
      summary->saved_size = summary->chunk_count = 0;
    }
    StoredStripes stripes(*sink_, policy);
    co_return co_await write_source(is_resumed ? "confirming" : "saving", *sink_,
                                    summary->saved_size, &stripes);
  }

  Task<Result<LinkPath>> save_and_list(UploadDestination& destination,
                                       std::shared_ptr<UploadSummary> shared_summary) {
    UploadSummary& summary = *shared_summary;
    std::optional<Link> link;
    if (source_.is_empty_update()) {
      sink_->end_input();
    } else {
      CO_RETURN_IF_ERROR(co_await check_same_card());
      CO_ASSIGN_OR_RETURN(link, co_await save_content(shared_summary));
      CO_RETURN_IF_ERROR(co_await check_same_card());
      if (!source_.additions) summary.location = {*link, ""};
    }
    SavingSink& sink = *sink_;
    SavedSource saved{
        link,
        source_.name,
        summary.saved_size,
        summary.chunk_count,
        sink.get_cost(),
        sink.get_log(),
        make_write_context(sink),
        source_.stored_root ? std::optional(Link{source_.stored_root->record}) : std::nullopt,
        source_.is_partial};
    saved.root = get_source_root();
    if (source_.identity &&
        source_.snapshot->get_entry_count() > source_.snapshot->get_file_count())
      saved.fingerprint = compute_sha256({source_.identity->fingerprint}).get_prefix();
    CO_ASSIGN_OR_RETURN(summary.location, co_await destination.add_source(saved));
    CO_RETURN_IF_ERROR(
        co_await destination.get_catalog().replicate_link(job_, summary.location->link));
    CO_RETURN_IF_ERROR(co_await sink.get_log().finish_upload());
    co_return *summary.location;
  }

  WriteContext make_write_context(ChunkSink& sink) {
    return {job_.get_loop(), sink, job_.get_secret().derive_archive_key()};
  }

  // Adds the bytes of the files to `completed_size` as `sink` stores them.
  WriteContext start_pass(std::string phase, ChunkSink& sink, uint64_t& completed_size,
                          StripeLog* stripe_log = nullptr) {
    job_.get_progress().start_phase(std::move(phase), source_.get_upload_size());
    WriteContext context = make_write_context(sink);
    context.on_progress = [this, &completed_size](uint64_t byte_count) {
      completed_size += byte_count;
      job_.get_progress().add_completed(byte_count);
    };
    if (source_.snapshot) context.stripe_log = stripe_log;
    return context;
  }

  Task<Result<Link>> write_source(std::string phase, ChunkSink& sink, uint64_t& completed_size,
                                  StripeLog* stripe_log = nullptr) {
    const WriteContext context = start_pass(std::move(phase), sink, completed_size, stripe_log);
    if (source_.snapshot) return write_tree(context, source_.get_tree(), source_.layout);
    if (source_.stored_root) return rewrite_tree(context, job_.get_reader(), *source_.stored_root);
    if (!source_.command_line.empty())
      return write_command_output(context, source_.command_line, source_.name, source_.stream_size);
    return write_stream(context, source_.stream, source_.name, source_.stream_size);
  }

  Task<Result<>> count_chunks(CountingSink& sink) {
    uint64_t size = 0;
    CO_RETURN_IF_ERROR(co_await write_source("counting", sink, size));
    co_return {};
  }

  // A fully paid upload needs no price, so `estimate_error` applies only if a chunk is unpaid.
  Task<Result<>> check_fully_paid(Error estimate_error) {
    if (estimate_error.code == ErrorCode::kPriceTooHigh ||
        estimate_error.code == ErrorCode::kNetworkFull) {
      CountingSink sink(job_, variants_, 0);
      const Result<> counted = co_await count_chunks(sink);
      if (sink.get_unpaid_count() == 0) co_return counted;
    }
    co_return std::unexpected(std::move(estimate_error));
  }

  Task<Result<CostEstimate>> estimate_cost(uint64_t chunk_count) {
    return job_.get_retry_policy().run_with_retries(
        [this, chunk_count] {
          return job_.get_client().estimate_cost(chunk_count, *job_.get_budget());
        },
        ErrorCode::kNetworkFull);
  }

  Job& job_;
  const Source& source_;
  VariantPolicy variants_;
  std::optional<SavingSink> sink_;  // Of save_source.
  TimePoint start_time_ = job_.get_loop().get_time();
};

}  // namespace

Task<Result<UploadLog>> begin_upload(Job& job, const Source& source) {
  return UploadLog::begin_upload(job.get_state(), job.get_random(),
                                 {.source = source.path,
                                  .name = source.name,
                                  .unix_time_s = to_unix_seconds(job.get_loop().get_unix_time()),
                                  .size = source.get_size(),
                                  .options = source.options,
                                  .card_id = source.card_id,
                                  .charge_key = job.get_options().charge_key,
                                  .make_payment_label = prepare_payment_label(job, source)},
                                 source.snapshot && source.snapshot->get_entry_count() == 1 &&
                                     source.snapshot->get_file_count() == 1);
}

Task<Result<UploadEstimate>> estimate_upload(Job& job, const Source& source,
                                             const UploadDestination& destination) {
  CO_ASSIGN_OR_RETURN(auto variants, co_await load_variant_policy(job));
  Upload upload(job, source, std::move(variants));
  co_return co_await upload.compute_estimate(destination);
}

Task<Result<LinkPath>> label_project_copy(Job& job, const Source& source,
                                          UploadDestination& destination, LinkPath location,
                                          bool is_verified,
                                          std::shared_ptr<UploadSummary> summary) {
  CO_ASSIGN_OR_RETURN(auto variants, co_await load_variant_policy(job));
  Upload upload(job, source, std::move(variants));
  co_return co_await upload.label_copy(destination, std::move(location), is_verified,
                                       std::move(summary));
}

Task<Result<LinkPath>> upload_source(Job& job, const Source& source, UploadDestination& destination,
                                     std::shared_ptr<UploadSummary> summary) {
  job.enable_offline_wait();
  const SharedResult<wire::OpenAccountResponse> account_result(job.get_loop());
  TaskScope account_call(job.get_loop());
  account_call.spawn(forward_result(job.call_ledger(wire::OpenAccountRequest()), account_result));
  CO_ASSIGN_OR_RETURN(auto variants, co_await load_variant_policy(job));
  CO_ASSIGN_OR_RETURN(const auto account, co_await account_result.wait_for_result());
  Upload upload(job, source, std::move(variants));
  CO_RETURN_IF_ERROR(co_await upload.check_funds(account, destination));
  co_return co_await upload.save_source(destination, std::move(summary));
}

}  // namespace larkspur
