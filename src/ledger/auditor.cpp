#include "ledger/auditor.hpp"

#include <spdlog/spdlog.h>

#include "ledger/accounting/nodes.hpp"
#include "ledger/challenge.hpp"

namespace larkspur::ledger {
namespace {

// A sample holds 0.5 to 1 chunks with 7 holders, so a node gets 28 to 56 challenges per epoch.
constexpr int64_t kSamplesPerNode = 8;
constexpr int64_t kMinSamplesPerEpoch = 1000;
constexpr Duration kMinInterval = 500ms;
constexpr size_t kMaxConcurrentSampleCount = 64;
// A younger payment's upload may still be in progress.
constexpr Duration kMinPaymentAge = 10min;

}  // namespace

Task<> Auditor::run_audits() {
  TaskScope samples(context_.loop);
  while (true) {
    const Duration interval = co_await compute_interval();
    co_await sleep_for(context_.loop, context_.random.add_jitter(interval));
    co_await samples.wait_until_fewer_than(kMaxConcurrentSampleCount);
    samples.spawn(audit_sample());
  }
}

Task<Duration> Auditor::compute_interval() {
  if (interval_) co_return *interval_;
  const auto node_count = co_await context_.read_books(accounting::count_nodes);
  const int64_t sample_count =
      std::max(kSamplesPerNode * node_count.value_or(0), kMinSamplesPerEpoch);
  co_return std::max(context_.get_parameters().epoch_duration / sample_count, kMinInterval);
}

Task<> Auditor::audit_sample() {
  const auto payments =
      co_await context_.read_books(accounting::sample_payments, context_.random());
  if (!payments) co_return;
  const Duration min_age = std::min(kMinPaymentAge, context_.get_parameters().epoch_duration);
  for (const accounting::Payment& payment : *payments) {
    if (context_.get_unix_seconds() - payment.unix_time_s < min_age / 1s) continue;
    if (const auto result = co_await audit_payment(payment); !result) {
      spdlog::debug("the audit of chunk {} has no result: {}", payment.address.to_hex(),
                    result.error().message);
    }
  }
}

Task<Result<>> Auditor::audit_payment(accounting::Payment payment) {
  CO_ASSIGN_OR_RETURN(const auto holders,
                      co_await context_.finder.find_nearest(
                          payment.address, context_.get_parameters().get_copy_count()));
  CO_RETURN_IF_ERROR(co_await registry_.adopt_certificates(holders));
  CO_ASSIGN_OR_RETURN(accounting::AuditReport report,
                      co_await challenge_holders(context_, payment.address, holders));
  report.price = payment.price;
  co_return co_await context_.write_books(accounting::record_audit, std::move(report));
}

}  // namespace larkspur::ledger
