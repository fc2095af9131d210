#include "client/account_api/source_preparation.hpp"

#include <ranges>

#include "client/source_upload/layout_search.hpp"
#include "client/source_upload/pending_card.hpp"
#include "client/verify/secret_search.hpp"
#include "common/core/units.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;

// Any call on a card or a copy can hang, so none runs on the thread of the event loop.
Task<bool> is_reachable(Job& job, fs::path path) {
  return run_offloaded(job.get_loop(), WorkKind::kBlockingIo, [path = std::move(path)] {
    return platform::get_status(path, platform::FollowLink::kYes).has_value();
  });
}

MountPointLog open_mount_points(Job& job) {
  return MountPointLog(job.get_session().get_home().get_directory());
}

SourceRecordStore open_store(Job& job, const PutOptions& options, const fs::path& root) {
  return open_record_store(job, encode_put_options(options), root);
}

// Explains a failed scan: the path is absent, or is the bare mount point of the card. An expected
// card has passed a scan before, so one that denies access is another.
Task<bool> is_card_absent(Job& job, const PutOptions& options, fs::path path, Error error) {
  if (options.expected_identity && names_denied_path(error)) co_return true;
  if (!co_await is_reachable(job, path)) co_return true;
  auto check = [log = open_mount_points(job), path] { return log.is_bare_mount_point(path); };
  co_return co_await run_offloaded(job.get_loop(), WorkKind::kBlockingIo, std::move(check));
}

// Returns the state of the copy in each directory of `options`.
std::vector<LocalCopy> list_copies(const PutOptions& options, const CopiedSource& copied) {
  const SourceRecord& record = copied.get_record();
  std::vector<LocalCopy> copies;
  for (const fs::path directory : options.copy_directories) {
    const auto path = std::ranges::find(record.copy_paths, directory, &fs::path::parent_path);
    if (path != record.copy_paths.end()) {
      copied.update_status(copies.emplace_back(*path, true));
      continue;
    }
    const std::string& name = options.name.empty() ? record.entries[0].metadata.name : options.name;
    copies.push_back({directory / name, false,
                      Error{ErrorCode::kNotFound, "it needs the card, which is absent"}});
  }
  return copies;
}

bool has_failed_copy(const std::vector<LocalCopy>& copies) {
  return std::ranges::any_of(copies, [](const LocalCopy& copy) { return copy.error.has_value(); });
}

bool needs_card(const std::vector<LocalCopy>& copies) {
  return std::ranges::none_of(copies, &LocalCopy::is_verified) || has_failed_copy(copies);
}

Task<bool> is_copy_drive_absent(Job& job, const PutOptions& options) {
  if (options.is_copy_drive_absent) co_return true;
  for (const std::string& directory : options.copy_directories) {
    if (!co_await is_reachable(job, get_parent_directory(directory))) co_return true;
    auto check = [log = open_mount_points(job), directory] {
      return log.check_drive_present(directory);
    };
    if (!co_await run_offloaded(job.get_loop(), WorkKind::kBlockingIo, std::move(check)))
      co_return true;
  }
  co_return false;
}

// Returns the earlier states of the card, whose copies `record` has extended.
Result<std::vector<SourceIdentity>> write_superseding_record(const SourceRecordStore& store,
                                                             const SourceRecord& record) {
  RETURN_IF_ERROR(store.write_record(record));
  ASSIGN_OR_RETURN(const auto unfinished, store.list_unfinished_records());
  std::vector<SourceIdentity> superseded;
  for (const SourceRecord& earlier : unfinished) {
    if (earlier.identity != record.identity && contains_record(record, earlier) &&
        std::ranges::is_permutation(earlier.copy_paths, record.copy_paths)) {
      superseded.push_back(earlier.identity);
    }
  }
  return superseded;
}

Task<> examine_copies(EventLoop& loop, std::shared_ptr<CopiedSource> copied) {
  co_await run_offloaded(loop, WorkKind::kBlockingIo, [copied] {
    copied->examine_copies();
    return true;
  });
}

// It is pending while a card is being copied, which has no record yet. All cards share it, because
// an interrupted one may return with more clips.
SourceIdentity get_uncopied_identity() { return {.fingerprint = "uncopied"}; }

using CopiedSources = std::vector<std::shared_ptr<CopiedSource>>;

class SourceOpener {
 public:
  SourceOpener(Job& job, const PutOptions& options, SourceOutcome& item)
      : job_(job), options_(options), item_(item), source_(item.source) {}

  Task<Result<>> open_source(std::vector<SourceOutcome>& further_items) {
    source_ = {.path = item_.argument, .name = options_.name.empty() ? "stdin" : options_.name};
    source_.stream_size = options_.stream_size;
    source_.options = encode_put_options(options_, job_.get_options());
    source_.stream = options_.stream;
    source_.command_line = options_.command_line;
    if (item_.argument == "-") co_return {};

    CopiedSources cards;
    bool is_record_current = false;
    const bool knows_card =
        options_.expected_identity && !options_.expected_identity->fingerprint.empty();
    if (knows_card) {
      CO_ASSIGN_OR_RETURN(cards, co_await find_expected_copies());
      is_record_current = !cards.empty() && !open_store(job_, options_, cards[0]->get_record().root)
                                                 .is_marked_changed(cards[0]->get_record());
      if (is_record_current && !needs_card(list_copies(options_, *cards[0])))
        co_return co_await resume_from_copies(cards[0]);
    }
    root_ = co_await resolve_offloaded(job_.get_loop(), item_.argument);
    const Result<> result = co_await scan_tree();
    // The card supplies the bytes of its record while the drive of its copy is away.
    if (result && is_record_current) {
      const bool is_drive_absent = co_await is_copy_drive_absent(job_, options_);
      if (is_drive_absent && !has_failed_copy(list_copies(options_, *cards[0]))) {
        item_.copies = list_copies(options_, *cards[0]);
        use_copies(cards[0]);
      }
    }
    if (result || !item_.is_device_absent) co_return result;
    if (!knows_card) {
      CO_ASSIGN_OR_RETURN(cards, co_await find_copies());
    }
    if (cards.empty()) co_return result;
    // The command does not tell which of these cards it means, so each gets its own result.
    for (const auto& card : cards | std::views::drop(1)) {
      SourceOutcome& further = further_items.emplace_back(item_.argument, source_);
      SourceOpener opener(job_, options_, further);
      if (const Result<> opened = co_await opener.resume_from_copies(card); !opened)
        further.error = opened.error();
    }
    CO_ASSIGN_OR_RETURN(const auto unfinished, co_await list_unfinished_uploads(job_.get_state()));
    if (!is_queued_job() && describe_card(get_uncopied_identity()).is_listed_in(unfinished)) {
      further_items.emplace_back(item_.argument).error =
          make_error(ErrorCode::kSourceUnreadable,
                     "the last card at '{}' is in no copy, because its copy was interrupted; "
                     "insert it, and repeat the command",
                     item_.argument)
              .error();
    }
    co_return co_await resume_from_copies(cards[0]);
  }

  Task<Result<>> make_copies() {
    if (options_.is_copy_drive_absent) {
      item_.is_device_absent = true;
      co_return make_error(ErrorCode::kNotFound,
                           "'{}' must be copied again, but the drive of a copy is absent",
                           source_.path);
    }
    const SourceSnapshot& snapshot = *source_.snapshot;
    if (options_.on_copy_started) CO_RETURN_IF_ERROR(co_await options_.on_copy_started(snapshot));
    CopyOptions copy_options{{},
                             source_.name,
                             options_.is_update,
                             options_.trusts_cache,
                             options_.expected_identity.has_value()};
    copy_options.directories.assign(options_.copy_directories.begin(),
                                    options_.copy_directories.end());
    bool is_accepted = false;
    copy_options.on_accepted = [&] { is_accepted = true; };
    const PendingCard uncopied = describe_card(get_uncopied_identity());
    CO_ASSIGN_OR_RETURN(const auto unfinished, co_await list_unfinished_uploads(job_.get_state()));
    if (!is_queued_job() && !describe_card(*source_.identity).is_listed_in(unfinished)) {
      CO_RETURN_IF_ERROR(co_await remove_pending_card(job_, uncopied));
      CO_RETURN_IF_ERROR(
          co_await add_pending_card(job_, uncopied, source_.name, source_.get_size()));
    }
    Result<SourceRecord> record = co_await copy_source(job_, snapshot, *source_.identity,
                                                       std::move(copy_options), item_.copies);
    CO_RETURN_IF_ERROR(co_await record_copy_damage());
    if (!record) {
      // After a refusal, the user may eject this card to resume an earlier one.
      const ErrorCode code = record.error().code;
      if (code == ErrorCode::kAlreadyExists || (!is_accepted && code != ErrorCode::kSourceChanged &&
                                                code != ErrorCode::kSourceUnreadable)) {
        CO_RETURN_IF_ERROR(co_await remove_pending_card(job_, uncopied));
      }
      item_.is_device_absent = record.error().code == ErrorCode::kNotFound;
      co_return std::unexpected(record.error());
    }
    record->excluded = options_.excluded;
    record->has_selection = options_.selection != nullptr;
    const auto copied =
        std::make_shared<CopiedSource>(*std::move(record), job_.get_session().get_home());
    use_copies(copied);
    // `ls` shows the upload from now on, also if it cannot start.
    if (is_queued_job()) {
      CO_RETURN_IF_ERROR(co_await begin_upload(job_, source_));
    } else {
      CO_RETURN_IF_ERROR(co_await add_pending_card(job_, describe_card(*source_.identity),
                                                   source_.name, source_.get_size()));
    }
    auto write = [store = open_store(job_, options_, source_.path), copied] {
      return write_superseding_record(store, copied->get_record());
    };
    CO_ASSIGN_OR_RETURN(
        const std::vector<SourceIdentity> superseded,
        co_await run_offloaded(job_.get_loop(), WorkKind::kBlockingIo, std::move(write)));
    for (const SourceIdentity& identity : superseded)
      CO_RETURN_IF_ERROR(co_await remove_pending_card(job_, describe_card(identity)));
    co_return co_await remove_pending_card(job_, uncopied);
  }

 private:
  bool is_queued_job() const { return !job_.get_options().charge_key.empty(); }

  PendingCard describe_card(const SourceIdentity& identity) const {
    return {source_.snapshot ? source_.path : root_.string(), identity, source_.options};
  }

  // An earlier record of the card may have these copies.
  Task<Result<>> record_copy_damage() {
    auto write = [store = open_store(job_, options_, source_.path), identity = *source_.identity,
                  copies = item_.copies]() -> Result<> {
      for (const LocalCopy& copy : copies) {
        if (copy.is_verified || (copy.error && copy.error->code != ErrorCode::kNotFound))
          RETURN_IF_ERROR(store.set_copy_damage(identity, copy.path, copy.error));
      }
      return {};
    };
    return run_offloaded(job_.get_loop(), WorkKind::kBlockingIo, std::move(write));
  }

  // A single file has nothing to merge, and is added as without an update.
  bool is_directory_update() const {
    return options_.is_update &&
           source_.snapshot->get_entry_count() != source_.snapshot->get_file_count();
  }

  void set_snapshot(SourceSnapshot snapshot) {
    source_.path = snapshot.get_resolved_root().string();
    if (options_.name.empty()) source_.name = snapshot.get_name();
    source_.snapshot = std::move(snapshot);
  }

  void use_copies(const std::shared_ptr<CopiedSource>& copied) {
    set_snapshot(copied->make_snapshot(PathPatterns(options_.excluded)));
    source_.identity = copied->get_record().identity;
    if (is_directory_update()) source_.additions = source_.snapshot;
    source_.card_id = copied->get_record().identity.fingerprint + job_.get_options().charge_key;
    item_.copied_source = copied;
    item_.read_unix_time_s = copied->get_record().read_unix_time_s;
    item_.evidence.mhl_counts = copied->get_record().mhl_counts;
  }

  Task<Result<>> resume_from_copies(std::shared_ptr<CopiedSource> copied) {
    item_.copies = list_copies(options_, *copied);
    const SourceRecord& record = copied->get_record();
    item_.is_device_absent = true;
    for (const fs::path& path : record.copy_paths) {
      if (co_await is_reachable(job_, path)) item_.is_device_absent = false;
    }
    if (item_.is_device_absent) {
      co_return make_error(
          ErrorCode::kSourceUnreadable,
          "the upload of '{}' needs its copy '{}', which is absent; connect that drive",
          record.root.string(), record.copy_paths.front().string());
    }
    item_.is_resumed_from_copies = true;
    use_copies(copied);
    co_return {};
  }

  // Returns the cards that this command may resume, and that have a copy in one of its directories.
  Task<Result<CopiedSources>> find_copies() {
    CopiedSources cards;
    if (options_.copy_directories.empty()) co_return cards;
    const std::optional<SourceIdentity>& identity = options_.expected_identity;
    auto list = [store = open_store(job_, options_, root_),
                 identity]() -> Result<std::vector<SourceRecord>> {
      if (!identity || identity->fingerprint.empty()) return store.list_unfinished_records();
      ASSIGN_OR_RETURN(auto record, store.find_record(*identity));
      std::vector<SourceRecord> records;
      if (record) records.push_back(*std::move(record));
      return records;
    };
    CO_ASSIGN_OR_RETURN(
        std::vector<SourceRecord> records,
        co_await run_offloaded(job_.get_loop(), WorkKind::kBlockingIo, std::move(list)));
    CO_ASSIGN_OR_RETURN(const auto unfinished, co_await list_unfinished_uploads(job_.get_state()));
    const bool has_one_card = identity || is_queued_job();
    for (SourceRecord& record : records) {
      if (identity && !record.identity.matches(*identity)) continue;
      if (std::ranges::find_first_of(record.copy_paths, options_.copy_directories,
                                     std::equal_to<fs::path>(),
                                     &fs::path::parent_path) == record.copy_paths.end()) {
        continue;
      }
      if (!has_one_card && !describe_card(record.identity).is_listed_in(unfinished)) {
        job_.log_notice(
            "the card that was read at {} and copied to '{}' is not resumed, because `ls` does not "
            "list it as unfinished for this destination; insert it, or `put` that copy",
            format_local_time(record.read_unix_time_s), record.copy_paths.front().string());
        continue;
      }
      const auto copied = cards.emplace_back(
          std::make_shared<CopiedSource>(std::move(record), job_.get_session().get_home()));
      co_await copied->reread_damaged_copies(job_, options_.trusts_cache);
      co_await examine_copies(job_.get_loop(), copied);
      if (has_one_card) break;
    }
    co_return cards;
  }

  // A copied job must not wait for a source that hangs. Its path was resolved when it was added, so
  // the record has another one only if a symbolic link has since replaced a directory.
  Task<Result<CopiedSources>> find_expected_copies() {
    if (is_queued_job()) {
      root_ = item_.argument;
      CO_ASSIGN_OR_RETURN(CopiedSources cards, co_await find_copies());
      if (!cards.empty()) co_return cards;
    }
    root_ = co_await resolve_offloaded(job_.get_loop(), item_.argument);
    co_return co_await find_copies();
  }

  Task<Result<>> take_snapshot(MetadataPolicy policy) {
    CO_ASSIGN_OR_RETURN(SourceSnapshot snapshot,
                        co_await scan_source_tree(job_, item_.argument, options_.excluded, policy,
                                                  options_.selection));
    set_snapshot(std::move(snapshot));
    co_return {};
  }

  Task<Result<>> identify_card() {
    if (is_directory_update()) {
      CO_ASSIGN_OR_RETURN(source_.additions,
                          co_await source_.snapshot->select_scanned_entries(job_.get_loop()));
    }
    CO_ASSIGN_OR_RETURN(source_.identity,
                        co_await identify_source(job_.get_loop(), source_.get_tree()));
    // The identity names the card's record and its partial copies, so it stays as it was stored.
    const SourceIdentity without_volume{.fingerprint = source_.identity->fingerprint};
    auto has_record = [store = open_store(job_, options_, source_.path), without_volume] {
      return store.find_record(without_volume).value_or(std::nullopt).has_value();
    };
    if (options_.expected_identity
            ? options_.expected_identity->volume_id.empty()
            : !source_.identity->volume_id.empty() &&
                  co_await run_offloaded(job_.get_loop(), WorkKind::kBlockingIo, has_record)) {
      source_.identity = without_volume;
    }
    co_return {};
  }

  Result<> check_identity() {
    if (!options_.expected_identity || source_.identity->matches(*options_.expected_identity))
      return {};
    item_.is_device_absent = true;
    const bool has_data = std::exchange(source_.snapshot, {})->has_user_data();
    if (!has_data)
      return make_error(ErrorCode::kSourceUnreadable, "no card is mounted on '{}'", source_.path);
    return make_error(ErrorCode::kSourceChanged,
                      "'{}' has another card than the expected one, or its files have changed",
                      source_.path);
  }

  Task<Result<>> scan_tree() {
    const Result<> result = co_await take_snapshot(MetadataPolicy::kOmit);
    CO_RETURN_IF_ERROR(
        co_await examine_copied_cards(job_.get_loop(), job_.get_session().get_home(), root_));
    if (!result) {
      item_.is_device_absent =
          co_await is_card_absent(job_, options_, item_.argument, result.error());
      co_return result;
    }
    CO_RETURN_IF_ERROR(co_await identify_card());
    CO_RETURN_IF_ERROR(check_identity());
    const bool makes_copies = !options_.copy_directories.empty();
    CO_ASSIGN_OR_RETURN(const auto unfinished, co_await list_unfinished_uploads(job_.get_state()));
    // An omitted file would shift the packs that are already paid.
    if (!makes_copies && std::ranges::any_of(unfinished, [&](const UnfinishedUpload& upload) {
          return includes_system_metadata(upload, *source_.snapshot);
        })) {
      const SourceSnapshot entries = source_.get_tree();
      const SourceIdentity identity = *source_.identity;
      CO_RETURN_IF_ERROR(co_await take_snapshot(MetadataPolicy::kKeep));
      // The identity of the first scan shows that the second has seen the same card.
      CO_RETURN_IF_ERROR(co_await identify_card());
      CO_RETURN_IF_ERROR(co_await check_source_identity(job_.get_loop(), entries, identity));
    }
    if (options_.on_scanned) {
      const Result<> accepted = co_await options_.on_scanned(item_);
      item_.is_device_absent = !accepted;
      CO_RETURN_IF_ERROR(accepted);
    }
    CO_RETURN_IF_ERROR(co_await check_no_recovery_kit(job_.get_loop(), source_.get_tree(),
                                                      job_.get_session().get_own_secrets().secret));
    if (const Result<> uncached = check_uncached(*source_.snapshot);
        !uncached && options_.should_verify && !options_.trusts_cache) {
      job_.log_warning("{}: {}", item_.argument, uncached.error().message);
    }

    const bool has_user_data = source_.snapshot->has_user_data();
    Result<> mounted;
    if (has_user_data) mounted = co_await check_source_mounted(job_, *source_.snapshot);
    const Result<> self_contained = mounted ? check_self_contained(*source_.snapshot) : mounted;
    if (self_contained) co_return {};
    // A path with an unfinished upload had data before, so its card has been removed.
    item_.is_device_absent =
        (!has_user_data || !mounted) && !options_.selection &&
        (options_.should_verify || makes_copies ||
         std::ranges::count(unfinished, source_.path, &UnfinishedUpload::source) > 0);
    if (item_.is_device_absent) co_return self_contained;
    job_.log_warning("{}: {}", item_.argument, self_contained.error().message);
    co_return {};
  }

  Job& job_;
  const PutOptions& options_;
  SourceOutcome& item_;
  Source& source_;
  fs::path root_;  // The resolved argument; but see find_expected_copies.
};

}  // namespace

Task<fs::path> resolve_offloaded(EventLoop& loop, fs::path path) {
  return run_offloaded(loop, WorkKind::kBlockingIo,
                       std::bind_front(resolve_existing_prefix, std::move(path)));
}

Task<Result<>> open_source(Job& job, const PutOptions& options, SourceOutcome& item,
                           std::vector<SourceOutcome>& further_items) {
  co_return co_await SourceOpener(job, options, item).open_source(further_items);
}

Task<Result<>> make_local_copies(Job& job, const PutOptions& options, SourceOutcome& item) {
  if (options.copy_directories.empty() || options.is_dry_run) co_return {};
  if (!item.copied_source)
    CO_RETURN_IF_ERROR(co_await SourceOpener(job, options, item).make_copies());
  if (const Result<> result = check_local_copies(item); !result) {
    job.log_warning("{}; the upload continues from the other copies", result.error().message);
  } else if (options.on_copied) {
    options.on_copied(item);
  }
  co_return {};
}

Task<Result<>> examine_local_copies(Job& job, SourceOutcome& item) {
  if (!item.copied_source) co_return {};
  co_await examine_copies(job.get_loop(), item.copied_source);
  co_return check_local_copies(item);
}

Task<Result<>> refresh_local_copies(Job& job, SourceOutcome& item) {
  if (!item.copied_source) co_return {};
  co_await run_offloaded(job.get_loop(), WorkKind::kBlockingIo, [copied = item.copied_source] {
    copied->find_unplugged_copies();
    return true;
  });
  co_return check_local_copies(item);
}

Result<> check_local_copies(SourceOutcome& item) {
  if (!item.copied_source) return {};
  for (LocalCopy& copy : item.copies) item.copied_source->update_status(copy);
  for (const LocalCopy& copy : item.copies) {
    if (!copy.error) continue;
    return make_error(copy.error->code, "the copy '{}' is incomplete or damaged: {}",
                      copy.path.string(), copy.error->message);
  }
  return {};
}

Task<bool> is_device_absent(Job& job, const PutOptions& options, const SourceOutcome& item) {
  for (const LocalCopy& copy : item.copies) {
    if (!copy.error) continue;
    if (copy.error->code == ErrorCode::kNotFound) co_return true;
    if (!co_await is_reachable(job, copy.path.parent_path())) co_return true;
  }
  if (item.error->code != ErrorCode::kSourceUnreadable &&
      item.error->code != ErrorCode::kSourceChanged)
    co_return false;
  if (item.copied_source) {
    co_return std::ranges::none_of(item.copies, &LocalCopy::is_verified) &&
        std::ranges::any_of(item.copies, [](const LocalCopy& copy) { return !copy.error; });
  }
  if (!options.expected_identity) co_return false;
  const auto present = co_await scan_source_tree(job, item.argument, options.excluded,
                                                 MetadataPolicy::kOmit, options.selection);
  if (!present) co_return co_await is_card_absent(job, options, item.argument, present.error());
  const auto identity = co_await identify_source(job.get_loop(), *present);
  co_return !present->has_user_data() ||
      (identity && !identity->matches(*options.expected_identity));
}

Task<Result<>> finish_local_copies(Job& job, const PutOptions& options, const SourceOutcome& item) {
  const Source& source = item.source;
  if (!source.identity || !item.is_finished || options.is_dry_run) co_return {};
  if (!item.copied_source) {
    CO_RETURN_IF_ERROR(
        co_await remove_pending_card(job, {source.path, get_uncopied_identity(), source.options}));
  }
  co_return co_await remove_pending_card(job, {source.path, *source.identity, source.options});
}

}  // namespace larkspur
