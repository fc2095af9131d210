#include "client/account_api/statement.hpp"

#include "client/home/record_cipher.hpp"
#include "common/core/csv.hpp"
#include "common/core/local_period.hpp"
#include "common/core/unicode.hpp"
#include "common/core/units.hpp"

namespace larkspur {
namespace {

// Decrypts the labels of payments, and gives each project its present name.
class LabelReader {
 public:
  LabelReader(const RecoveryKit& secrets, const CatalogIndex& index) : index_(index) {
    for (const CipherKey& key : index.get_catalog_keys())
      ciphers_.push_back(make_label_cipher(key));
    for (const Secret& secret : secrets.list_secrets())
      ciphers_.push_back(make_label_cipher(secret.derive_catalog_key()));
    std::map<std::string, uint64_t> revisions;
    for (const auto& [link, entry] : index.get_first_entries()) {
      versions_[fold_name(remove_name_suffixes(entry.name()))].emplace(entry.unix_time_s(), &entry);
      const std::string name = fold_case(entry.name());
      if (entry.revision() < revisions[name]) continue;
      revisions[name] = entry.revision();
      links_[name] = link;
    }
    for (const wire::CatalogEntry& entry : index.list_uploads())
      links_[fold_case(entry.name())] = entry.link();
  }

  // Sets the names of `row`, and returns what tells its upload from others with those names.
  std::string apply_label(const std::string& ciphertext, StatementRow& row) const {
    for (const RecordCipher& cipher : ciphers_) {
      const auto plaintext = cipher.decrypt_record(ciphertext);
      wire::PaymentLabel label;
      if (!plaintext || !label.ParseFromString(*plaintext)) continue;
      const std::string& path = label.project_path().empty() ? label.name() : label.project_path();
      const size_t end = std::min(path.find('/'), path.size());
      row.name = label.name();
      const ProjectVersion version = find_version(label, path.substr(0, end), row.unix_time_s);
      const auto project = index_.find_last_entry(version.compute_id());
      row.project = project ? project->name() : find_project_name(path.substr(0, end));
      row.directory = fmt::to_string(fmt::join(split_path(path.substr(end)), "/"));
      return fmt::format("{} {}", label.token(), version.link);
    }
    return "";
  }

 private:
  // Returns the version that has listed what was paid at `unix_time_s` for the project `name`, or
  // one without a link.
  ProjectVersion find_version(const wire::PaymentLabel& label, const std::string& name,
                              int64_t unix_time_s) const {
    if (auto version = index_.find_charged_version(label.charge_token())) return *version;
    // The payment is of an earlier release, or of a run that another one has completed.
    const auto versions = versions_.find(fold_name(remove_name_suffixes(name)));
    if (versions == versions_.end()) return {};
    ProjectVersion first_version;
    for (auto next = versions->second.lower_bound(unix_time_s); next != versions->second.end();
         ++next) {
      const wire::CatalogEntry& entry = *next->second;
      // A writer's upload may have got a number.
      if (label.project_path().empty() && std::cmp_equal(entry.size(), label.token()))
        return {entry.link(), entry.revision()};
      if (first_version.link.empty() && fold_name(entry.name()) == fold_name(name))
        first_version = {entry.link(), entry.revision()};
    }
    return first_version;
  }

  // For a payment that no entry lists.
  std::string find_project_name(const std::string& name_or_link) const {
    const auto named = links_.find(fold_case(name_or_link));
    if (const auto entry = index_.find_link(named == links_.end() ? name_or_link : named->second))
      return entry->name();
    if (const auto entry = index_.find_name(name_or_link); entry && *entry) return (*entry)->name();
    // A statement is passed on, so it must not grant access.
    return Link::from_text(name_or_link) ? "" : name_or_link;
  }

  const CatalogIndex& index_;
  std::vector<RecordCipher> ciphers_;
  // The first entry of each link, by its folded name without suffixes, and by its time.
  std::map<std::string, std::multimap<int64_t, const wire::CatalogEntry*>> versions_;
  std::map<std::string, std::string> links_;  // By a folded name that the upload has had.
};

// Clears the fields of `row` that `grouping` merges.
void apply_grouping(StatementGrouping grouping, StatementRow& row) {
  if (grouping == StatementGrouping::kUpload) return;
  row.name = row.directory = row.reference = row.other_account = "";
  (grouping == StatementGrouping::kProject ? row.member : row.project).clear();
}

std::vector<StatementRow> merge_items(std::vector<wire::StatementItem> items,
                                      const LabelReader& labels, StatementGrouping grouping) {
  std::ranges::sort(items, {},
                    [](const auto& item) { return std::pair(item.unix_time_s(), item.id()); });
  std::vector<StatementRow> rows;
  std::map<std::pair<std::string, std::vector<std::string>>, size_t> row_indexes;
  for (const wire::StatementItem& item : items) {
    StatementRow row{item.unix_time_s(),   item.kind(),     {}, 0, item.member(),
                     item.other_account(), item.reference()};
    std::string token = std::to_string(item.id());
    if (item.kind() == "payment") {
      token = item.label().empty() ? std::to_string(item.unix_time_s() / (24h / 1s))
                                   : labels.apply_label(item.label(), row);
    }
    apply_grouping(grouping, row);
    const auto [position, is_new] =
        row_indexes.try_emplace({grouping == StatementGrouping::kUpload ? token : "",
                                 {row.kind, row.member, row.project, row.directory, row.name}},
                                rows.size());
    if (is_new) rows.push_back(std::move(row));
    rows[position->second].amount += Amount{item.amount()};
    rows[position->second].chunk_count += item.chunk_count();
  }
  return rows;
}

Json format_optional_text(const std::string& text) { return text.empty() ? Json() : Json(text); }

}  // namespace

Task<Result<wire::TransferFundsResponse>> transfer_funds(Job& job, std::string destination,
                                                         Amount amount, std::string reference) {
  if (!is_utf8(destination) || !is_utf8(reference))
    co_return make_error(ErrorCode::kInvalidArgument, "the account or the reference is not UTF-8");
  wire::TransferFundsRequest request;
  request.set_destination(destination);
  request.set_amount(amount.value);
  request.set_reference(reference);
  co_return co_await job.call_ledger(request);
}

Result<StatementOptions> StatementOptions::from_text(std::string_view since, std::string_view until,
                                                     std::string_view grouping) {
  StatementOptions options;
  if (!since.empty()) {
    ASSIGN_OR_RETURN(const LocalPeriod period, LocalPeriod::from_text(since));
    options.since_unix_time_s = period.start_unix_time_s;
  }
  if (!until.empty()) {
    ASSIGN_OR_RETURN(const LocalPeriod period, LocalPeriod::from_text(until));
    options.until_unix_time_s = period.end_unix_time_s;
    if (period.end_unix_time_s <= options.since_unix_time_s)
      return make_error(ErrorCode::kInvalidArgument, "the period's end {} precedes its start",
                        until);
  }
  if (grouping.empty()) return options;
  if (grouping != "project" && grouping != "member")
    return make_error(ErrorCode::kInvalidArgument, "'{}' is neither project nor member", grouping);
  options.grouping =
      grouping == "project" ? StatementGrouping::kProject : StatementGrouping::kMember;
  return options;
}

Amount AccountStatement::get_total() const {
  Amount total;
  for (const StatementRow& row : rows) total += row.amount;
  return total;
}

Json AccountStatement::to_json() const {
  Json entries = Json::array();
  for (const StatementRow& row : rows) {
    entries.push_back({{"unix_time_s", row.unix_time_s},
                       {"kind", row.kind},
                       {"amount", row.amount.value},
                       {"chunk_count", row.chunk_count},
                       {"project", format_optional_text(row.project)},
                       {"directory", format_optional_text(row.directory)},
                       {"name", format_optional_text(row.name)},
                       {"member", format_optional_text(row.member)},
                       {"other_account", format_optional_text(row.other_account)},
                       {"reference", format_optional_text(row.reference)}});
  }
  return {
      {"entries", std::move(entries)},
      {"total", get_total().value},
      {"opening_balance", closing_balance ? Json((*closing_balance - get_total()).value) : Json()},
      {"closing_balance", closing_balance ? Json(closing_balance->value) : Json()}};
}

std::string AccountStatement::to_csv(const Currency& currency) const {
  std::string text =
      "time,kind,amount,chunk_count,project,directory,name,member,other_account,reference";
  text += currency.code.empty() ? "\n" : ",currency,currency_amount\n";
  for (const StatementRow& row : rows) {
    text += fmt::format("{},{},{},{}", format_local_time(row.unix_time_s),
                        format_csv_text(row.kind), row.amount.value, row.chunk_count);
    for (const std::string* field :
         {&row.project, &row.directory, &row.name, &row.member, &row.other_account, &row.reference})
      text += "," + format_csv_text(*field);
    if (!currency.code.empty())
      text += "," + format_amount(row.amount, currency).replace(currency.code.size(), 1, ",");
    text += "\n";
  }
  // Without a byte order mark, Excel reads a legacy encoding.
  return is_ascii(text) ? text : "\xEF\xBB\xBF" + text;
}

Task<Result<AccountStatement>> fetch_statement(Account& account, Job& job,
                                               StatementOptions options) {
  CO_ASSIGN_OR_RETURN(const CatalogSnapshot snapshot,
                      co_await account.get_catalog().load_snapshot(job));
  // A later record may have renamed a project.
  CO_RETURN_IF_ERROR(snapshot.get_index().check_all_decided());
  wire::ListStatementRequest request;
  request.set_since_unix_time_s(options.since_unix_time_s);
  if (options.until_unix_time_s) request.set_until_unix_time_s(*options.until_unix_time_s);
  AccountStatement statement;
  std::vector<wire::StatementItem> items;
  do {
    CO_ASSIGN_OR_RETURN(const auto page, co_await job.call_ledger(request));
    // The later pages have only entries that the first page's balance includes.
    if (request.before_id() == 0 && page.has_balance())
      statement.closing_balance = {page.balance()};
    if (page.has_balance() != statement.closing_balance.has_value())
      co_return make_error(ErrorCode::kBusy, "this member's role has just changed");
    if (page.has_balance()) *statement.closing_balance -= Amount{page.later_amount()};
    items.insert(items.end(), page.items().begin(), page.items().end());
    request.set_before_id(page.next_before_id());
  } while (request.before_id() != 0);
  const LabelReader labels(job.get_session().get_secrets(), snapshot.get_index());
  statement.rows = merge_items(std::move(items), labels, options.grouping);
  co_return statement;
}

}  // namespace larkspur
