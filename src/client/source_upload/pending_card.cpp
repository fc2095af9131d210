#include "client/source_upload/pending_card.hpp"

#include "client/archive/link.hpp"
#include "common/core/hash.hpp"

namespace larkspur {
namespace {

// It follows the fingerprint in the card_id of a pending card's entry. The entry with the progress
// of the upload ends before the verdict, and is shared by all destinations.
constexpr std::string_view kPendingTag = " pending for ";

std::string format_pending_id(const std::string& fingerprint, const wire::UploadOptions& options) {
  const std::string project_path =
      fmt::to_string(fmt::join(split_path(options.project_path()), "/"));
  return fmt::format("{}{}{:.16}", fingerprint, kPendingTag,
                     compute_sha256({options.name(), "/", project_path}).to_hex());
}

// Release 0.4.0 has only the entry with the progress.
bool has_pending_id(const UnfinishedUpload& upload, const std::string& root,
                    const std::string& pending_id) {
  return upload.source == root &&
         (upload.card_id == pending_id ||
          (upload.options && format_pending_id(upload.card_id, *upload.options) == pending_id));
}

Task<Result<>> finish_unused_record(Job& job, PendingCard card) {
  CO_ASSIGN_OR_RETURN(const auto uploads, co_await list_unfinished_uploads(job.get_state()));
  const std::string prefix = card.identity.fingerprint + std::string(kPendingTag);
  if (job.get_options().charge_key.empty() &&
      std::ranges::any_of(uploads, [&](const UnfinishedUpload& upload) {
        return upload.source == card.root && upload.card_id.starts_with(prefix);
      })) {
    co_return {};
  }
  co_return co_await run_offloaded(
      job.get_loop(), WorkKind::kBlockingIo,
      std::bind_front(&SourceRecordStore::finish_record,
                      open_record_store(job, card.options, card.root), card.identity));
}

}  // namespace

SourceRecordStore open_record_store(Job& job, const wire::UploadOptions& options,
                                    const std::filesystem::path& root) {
  std::vector<std::string> owner(options.excluded().begin(), options.excluded().end());
  std::ranges::sort(owner);
  // A new queued job must read the card, whatever an earlier one has recorded.
  owner.insert(owner.begin(), {job.get_options().charge_key, options.name()});
  return {job.get_session().get_home(), root, owner};
}

bool PendingCard::is_listed_in(const std::vector<UnfinishedUpload>& uploads) const {
  const std::string id = format_pending_id(identity.fingerprint, options);
  return std::ranges::any_of(
      uploads, [&](const UnfinishedUpload& upload) { return has_pending_id(upload, root, id); });
}

Task<Result<>> add_pending_card(Job& job, PendingCard card, std::string name, uint64_t size) {
  UnfinishedUpload upload{.source = card.root,
                          .name = std::move(name),
                          .unix_time_s = to_unix_seconds(job.get_loop().get_unix_time()),
                          .size = size,
                          .options = card.options,
                          .card_id = format_pending_id(card.identity.fingerprint, card.options)};
  CO_RETURN_IF_ERROR(
      co_await UploadLog::begin_upload(job.get_state(), job.get_random(), std::move(upload)));
  co_return {};
}

Task<Result<>> remove_pending_card(Job& job, PendingCard card) {
  const std::string id = format_pending_id(card.identity.fingerprint, card.options);
  CO_ASSIGN_OR_RETURN(const auto uploads, co_await list_unfinished_uploads(job.get_state()));
  for (const UnfinishedUpload& upload : uploads) {
    // An entry with payments belongs to the upload that merges it.
    if (!has_pending_id(upload, card.root, id) || upload.paid_amount > Amount()) continue;
    CO_ASSIGN_OR_RETURN(const UploadLog log, co_await UploadLog::begin_upload(
                                                 job.get_state(), job.get_random(), upload));
    CO_RETURN_IF_ERROR(co_await log.finish_upload());
  }
  co_return co_await finish_unused_record(job, std::move(card));
}

Task<Result<>> finish_forgotten_record(Job& job, UnfinishedUpload upload) {
  if (upload.card_id.empty() || !upload.options || upload.source == "-") co_return {};
  CO_ASSIGN_OR_RETURN(const auto records,
                      co_await run_offloaded(
                          job.get_loop(), WorkKind::kBlockingIo,
                          std::bind_front(&SourceRecordStore::list_unfinished_records,
                                          open_record_store(job, *upload.options, upload.source))));
  for (const SourceRecord& record : records) {
    const PendingCard card{upload.source, record.identity, *upload.options};
    if (card.is_listed_in({upload})) CO_RETURN_IF_ERROR(co_await finish_unused_record(job, card));
  }
  co_return {};
}

void erase_repeated_cards(std::vector<UnfinishedUpload>& uploads) {
  std::set<std::pair<std::string, std::string>> described;
  for (const UnfinishedUpload& upload : uploads) {
    if (upload.options)
      described.emplace(upload.source, format_pending_id(upload.card_id, *upload.options));
  }
  std::erase_if(uploads, [&](const UnfinishedUpload& upload) {
    return described.contains({upload.source, upload.card_id});
  });
}

}  // namespace larkspur
