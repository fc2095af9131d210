#include "ledger/bank_import/profile_proposal.hpp"

#include <fmt/format.h>

#include "ledger/bank_import/column_statistics.hpp"
#include "ledger/bank_import/csv_row_reader.hpp"

namespace larkspur::bank_import {
namespace {

// The defaults of options, each in the order of preference. An import never reads them.
constexpr auto kAmountColumns =
    std::to_array<std::string_view>({"amount", "credit", "credit amount", "paid in", "money in",
                                     "betrag", "haben", "montant", "importe", "importo", "bedrag"});
constexpr auto kReferenceColumns =
    std::to_array<std::string_view>({"transaction id", "bank reference", "transaction reference",
                                     "id", "reference", "referenz", "référence"});
constexpr auto kDateColumnWords =
    std::to_array<std::string_view>({"date", "day", "datum", "buchungstag", "fecha", "data"});
constexpr auto kSortCodeColumnWords = std::to_array<std::string_view>({"sort", "sortcode"});
constexpr auto kStatusColumnWords = std::to_array<std::string_view>({"status", "state", "pending"});
constexpr auto kTypeColumnWords =
    std::to_array<std::string_view>({"type", "direction", "debit", "dr", "info"});
constexpr auto kCreditIndicators =
    std::to_array<std::string_view>({"credit", "crdt", "haben", "bij"});
constexpr auto kDebitIndicators =
    std::to_array<std::string_view>({"debit", "dbit", "dr", "db", "d", "s", "soll", "af", "out"});

// With fewer counterparties, a column of names can have as few values as one of statuses.
constexpr size_t kMinCounterpartiesPerValue = 3;
constexpr size_t kMaxCategoryCount = 3;
constexpr size_t kMaxListedValueCount = 10;

bool has_word(std::string_view text, std::span<const std::string_view> words) {
  const std::vector<std::string> found = split_words(text);
  return std::ranges::find_first_of(found, words) != found.end();
}

std::string list_values(const ColumnStatistics& column) {
  std::vector<std::string> items;
  for (const auto& [value, count] : column.value_counts) {
    items.push_back(fmt::format("{} ({})", quote_excerpt(value), count));
    if (items.size() == kMaxListedValueCount) break;
  }
  return fmt::to_string(fmt::join(items, ", "));
}

class ProfileBuilder {
 public:
  ProfileBuilder(const CsvTable& table, const Currency& currency, ProfileProposal& proposal)
      : table_(table),
        currency_(currency),
        statistics_(compute_statistics(table, currency)),
        profile_(proposal.profile),
        open_questions_(proposal.open_questions) {}

  // For a new profile: chooses what `options` leave open.
  void choose_defaults(const ProfileOptions& options) {
    if (options.reference_columns.empty()) choose_reference_column();
    if (options.amount_column.empty()) choose_amount_column();
    if (options.date_column.empty()) choose_date_column();
    if (!options.amounts_in) choose_amount_unit();
  }

  void choose_decimal_separator() {
    const ColumnStatistics& column = statistics_.columns[profile_.amount_index];
    if (column.decimal_separators.size() == 1) {
      const std::string saved =
          std::exchange(profile_.decimal_separator, *column.decimal_separators.begin());
      if (saved.empty() || saved == profile_.decimal_separator) return;
      open_questions_.push_back(fmt::format(
          "Its amounts have '{}', but the saved profile has '{}': check --decimal-separator.",
          profile_.decimal_separator, saved));
    } else if (profile_.decimal_separator.empty() &&
               (!column.decimal_separators.empty() || column.ambiguous_money_count > 0)) {
      const bool has_comma = std::ranges::any_of(
          column.value_counts, [](const auto& item) { return item.first.contains(','); });
      profile_.decimal_separator = has_comma ? "." : ",";
      open_questions_.emplace_back(
          "Its amounts are ambiguous, or have both '.' and ',': check --decimal-separator.");
    }
  }

  // Asks about each status column, unless the saved profile knows all its values.
  void choose_settled_values() {
    for (const size_t index : list_free_columns()) {
      const ColumnStatistics& column = statistics_.columns[index];
      const auto known = profile_.known_values.find(index);
      const auto is_known = [&](const auto& item) {
        return known != profile_.known_values.end() && known->second.contains(item.first);
      };
      if (!has_word(profile_.columns[index], kStatusColumnWords) ||
          std::ranges::all_of(column.value_counts, is_known)) {
        continue;
      }
      profile_.settled_values[index] = {guess_settled_value(index)};
      open_questions_.push_back(
          fmt::format("Column {} has {}: pass --settled for each value that means settled.",
                      quote_column(index), list_values(column)));
    }
  }

  // Guesses only for the values that the saved profile has not seen. "D" can also mean a deposit,
  // so it asks if the guess would leave no row with an account incoming.
  void choose_outgoing_values() {
    for (const size_t index : list_free_columns()) {
      if (!is_categorical(index) || has_word(profile_.columns[index], kStatusColumnWords)) continue;
      const auto known = profile_.known_values.find(index);
      bool has_guess = false;
      for (const auto& [value, count] : statistics_.columns[index].value_counts) {
        if (std::ranges::count(kDebitIndicators, value) > 0 &&
            (known == profile_.known_values.end() || !known->second.contains(value))) {
          has_guess |= profile_.outgoing_values[index].insert(value).second;
        }
      }
      if (!has_guess || !are_all_payers_outgoing(index)) continue;
      open_questions_.push_back(
          fmt::format("Column {} has {}: pass --outgoing for each value that means outgoing.",
                      quote_column(index), list_values(statistics_.columns[index])));
    }
  }

  // States the order that an import would use, if it matters for a date of the file.
  void choose_date_order() {
    if (profile_.date_indexes.empty()) return;
    const DateOrder order = CsvRowReader(table_, profile_, currency_).get_booking_order();
    for (const CsvRow& row : table_.rows) {
      const std::string cell = row.get_cell(profile_.date_indexes[0]);
      if (parse_date(cell, DateOrder::kDayFirst) != parse_date(cell, DateOrder::kMonthFirst))
        profile_.date_order = kDateOrderNames.at(static_cast<size_t>(order));
    }
  }

  Result<> check_header_currency() const {
    const bool is_stated = names_own_currency(profile_.columns[profile_.amount_index]);
    for (size_t index = 0; index < profile_.columns.size(); ++index) {
      if (index != profile_.amount_index &&
          (is_stated || profile_.ignored_indexes.contains(index))) {
        continue;
      }
      if (find_foreign_currency(convert_to_upper_case(profile_.columns[index]), currency_)) {
        return make_error(ErrorCode::kCorruptData,
                          "column {} names another currency than the network's; if the amounts "
                          "are in another column and in the network's currency, pass "
                          "--amount-column and --ignore-column",
                          quote_column(index));
      }
    }
    return {};
  }

  void learn_row_shapes() {
    // A longer row than the shortest may have an unquoted delimiter.
    std::optional<size_t> shortest_cell_count;
    const CsvRowReader reader(table_, profile_, currency_);
    for (const CsvRow& row : table_.rows) {
      if (!reader.has_amount(row) || row.may_have_joined_cells() ||
          profile_.notes.contains(make_line_pattern(join_cells(row)))) {
        continue;
      }
      if (!reader.has_id(row) && !reader.read_dates(row).empty()) {
        profile_.has_rows_without_id = true;
      }
      if (!reader.is_transfer(row)) continue;
      profile_.min_cell_count = std::min(profile_.min_cell_count, row.cells.size());
      shortest_cell_count = std::min(shortest_cell_count.value_or(SIZE_MAX), row.cells.size());
      if (const auto money = reader.read_amount(row)) {
        const size_t count = money->decimal_place_count;
        profile_.min_decimal_place_count = std::min(profile_.min_decimal_place_count, count);
        profile_.max_decimal_place_count = std::max(profile_.max_decimal_place_count, count);
      }
    }
    profile_.max_cell_count = std::max(profile_.max_cell_count, shortest_cell_count.value_or(0));
  }

  void learn_known_values() {
    for (const auto& [index, values] : profile_.settled_values) profile_.known_values.erase(index);
    for (const size_t index : list_free_columns()) {
      if (is_categorical(index)) profile_.known_values.try_emplace(index);
    }
    const CsvRowReader reader(table_, profile_, currency_);
    for (const CsvRow& row : table_.rows) {
      if (!reader.is_settled_credit(row) || !reader.is_transfer(row) ||
          reader.has_excess_cells(row)) {
        continue;
      }
      learn_patterns(row);
      if (!find_accounts(row).empty() && profile_.known_labels.size() <= kMaxCategoryCount)
        profile_.known_labels.merge(reader.list_labels(row));
      for (auto& [index, values] : profile_.known_values) {
        const std::string value = normalize_cell(row.get_cell(index));
        if (!is_currency_column(index) || value.empty() || is_currency_name(value, currency_)) {
          values.insert(value);
        }
      }
    }
    profile_.checks_labels = profile_.known_labels.size() <= kMaxCategoryCount;
  }

  // Where the header repeats, the lines above it may be the heading of the first section.
  void learn_titles() {
    if (!table_.repeated_header_numbers.empty()) return;
    for (const CsvRow& row : table_.preamble) {
      const std::string line = join_cells(row);
      if (find_foreign_currency(line, currency_) || !find_accounts(row).empty()) continue;
      (&row == &table_.preamble.back() ? profile_.last_titles : profile_.titles)
          .insert(make_line_pattern(line));
    }
  }

 private:
  // Returns whether rows name accounts, and each of them has an outgoing value in column `index`.
  bool are_all_payers_outgoing(size_t index) const {
    bool has_payer = false;
    for (const CsvRow& row : table_.rows) {
      if (find_accounts(row).empty()) continue;
      if (!profile_.outgoing_values.at(index).contains(normalize_cell(row.get_cell(index))))
        return false;
      has_payer = true;
    }
    return has_payer;
  }

  void learn_patterns(const CsvRow& row) {
    for (size_t index = 0; index < table_.header.cells.size(); ++index) {
      if (profile_.text_indexes.contains(index)) continue;
      const std::string cell = row.get_cell(index);
      std::set<std::string>& patterns = profile_.known_patterns[index];
      patterns.insert(make_cell_pattern(cell));
      NamedAccounts accounts;
      find_accounts(cell, accounts);
      if (accounts.empty() && patterns.size() <= kMaxCategoryCount) continue;
      profile_.known_patterns.erase(index);
      profile_.text_indexes.insert(index);
    }
  }

  std::string quote_column(size_t index) const {
    return quote_excerpt(table_.header.get_cell(index));
  }

  bool names_own_currency(const std::string& column_name) const {
    return column_name.contains('$')
               ? is_currency_name("$", currency_)
               : std::ranges::any_of(split_words(column_name),
                                     [&](auto& word) { return is_currency_name(word, currency_); });
  }

  // Returns the columns that have no role yet, apart from outgoing values.
  std::vector<size_t> list_free_columns() const {
    std::vector<size_t> indexes;
    for (size_t index = 0; index < profile_.columns.size(); ++index) {
      if (index != profile_.amount_index && !profile_.ignored_indexes.contains(index) &&
          !profile_.settled_values.contains(index) &&
          std::ranges::count(profile_.reference_indexes, index) == 0 &&
          std::ranges::count(profile_.date_indexes, index) == 0) {
        indexes.push_back(index);
      }
    }
    return indexes;
  }

  bool is_currency_column(size_t index) const {
    const ColumnStatistics& column = statistics_.columns[index];
    return column.own_currency_count > 0 && !column.holds_money() && column.account_count == 0;
  }

  // Returns whether a new value in the column may change what a row means.
  bool is_categorical(size_t index) const {
    const ColumnStatistics& column = statistics_.columns[index];
    if (profile_.outgoing_values.contains(index) || is_currency_column(index)) return true;
    if (column.account_count > 0 || column.holds_dates()) return false;
    if (has_word(profile_.columns[index], kStatusColumnWords) ||
        has_word(profile_.columns[index], kTypeColumnWords)) {
      return true;
    }
    const auto& values = column.value_counts;
    const auto is_word = [](const auto& item) {
      return !item.first.empty() && !has_digits(item.first);
    };
    const auto is_code = [](const auto& item) {
      return item.first.size() <= 2 || std::ranges::count(kDebitIndicators, item.first) > 0 ||
             has_word(item.first, kCreditIndicators);
    };
    return !values.empty() && values.size() <= kMaxCategoryCount &&
           std::ranges::all_of(values, is_word) &&
           (values.size() * kMinCounterpartiesPerValue <= statistics_.counterparty_count ||
            std::ranges::any_of(values, is_code));
  }

  void choose_reference_column() {
    const auto index = table_.header.find_column(kReferenceColumns);
    if (index && !profile_.ignored_indexes.contains(*index) &&
        statistics_.columns[*index].account_count == 0) {
      profile_.reference_indexes = {*index};
    }
  }

  void choose_amount_column() {
    if (const auto index = table_.header.find_column(kAmountColumns)) {
      profile_.amount_index = *index;
      return;
    }
    const auto best = std::ranges::max_element(statistics_.columns, {}, [](const auto& column) {
      return column.holds_money() && !column.holds_dates() ? 1 + column.decimal_separators.size()
                                                           : 0;
    });
    profile_.amount_index = best - statistics_.columns.begin();
    open_questions_.emplace_back(
        "Check that --amount-column has the incoming amounts, and no debits or balances.");
  }

  void choose_date_column() {
    std::vector<size_t> indexes = list_free_columns();
    // A single reference column has an id, which may only look like a date.
    if (profile_.reference_indexes.size() > 1)
      std::ranges::copy(profile_.reference_indexes, std::back_inserter(indexes));
    std::optional<size_t> ambiguous_index;
    for (const size_t index : indexes) {
      const ColumnStatistics& column = statistics_.columns[index];
      if (!column.may_hold_dates()) continue;
      if (column.holds_dates() || has_word(profile_.columns[index], kDateColumnWords)) {
        profile_.date_indexes = {index};
        return;
      }
      if (!ambiguous_index && !has_word(profile_.columns[index], kSortCodeColumnWords))
        ambiguous_index = index;
    }
    if (!ambiguous_index) return;
    profile_.date_indexes = {*ambiguous_index};
    open_questions_.push_back(
        fmt::format("Column {} has dates or sort codes: pass --date-column or --ignore-column.",
                    quote_column(*ambiguous_index)));
  }

  // A spreadsheet saves 50.00 as 50, so a whole number alone does not say what it counts.
  void choose_amount_unit() {
    profile_.has_amounts_in_units = currency_.code.empty();
    if (profile_.has_amounts_in_units ||
        !statistics_.columns[profile_.amount_index].decimal_separators.empty() ||
        names_own_currency(profile_.columns[profile_.amount_index]) ||
        std::ranges::any_of(statistics_.columns, &ColumnStatistics::own_currency_count)) {
      return;
    }
    open_questions_.push_back(
        fmt::format("Its amounts are whole numbers, which could count {} or the smallest unit: "
                    "pass --amounts-in currency or --amounts-in units.",
                    currency_.code));
  }

  // Most rows are settled, and so are the oldest.
  std::string guess_settled_value(size_t index) const {
    const CsvRowReader reader(table_, profile_, currency_);
    std::map<std::string, Date> first_dates;
    for (const CsvRow& row : table_.rows) {
      Date& first =
          first_dates.emplace(normalize_cell(row.get_cell(index)), Date::max()).first->second;
      for (const Date date : reader.read_dates(row)) first = std::min(first, date);
    }
    const auto get_rank = [&](const auto& item) {
      return std::pair(-static_cast<int64_t>(item.second), first_dates.at(item.first));
    };
    return std::ranges::min_element(statistics_.columns[index].value_counts, {}, get_rank)->first;
  }

  const CsvTable& table_;
  const Currency& currency_;
  TableStatistics statistics_;
  CsvProfile& profile_;
  std::vector<std::string>& open_questions_;
};

}  // namespace

Result<ProfileProposal> propose_profile(const CsvExport& sample, const ProfileOptions& options,
                                        const Currency& currency) {
  if (currency.code.empty() && options.amounts_in == BareNumber::kCurrency) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--amounts-in currency needs a network that names a currency");
  }
  const CsvRow& header = sample.table.header;
  const auto has_excess_cells = [&](const CsvRow& row) {
    return row.get_width() > header.cells.size();
  };
  if (!sample.table.rows.empty() && std::ranges::all_of(sample.table.rows, has_excess_cells)) {
    return make_error(
        ErrorCode::kCorruptData,
        "every row has more cells than the header in row {}; add names for those columns to it",
        header.number);
  }
  const bool is_new = !sample.profile || sample.profile->name != options.name;
  ProfileProposal proposal{{.columns = list_column_names(header),
                            .has_header = header.number != 0,
                            .min_cell_count = header.get_width()}};
  if (!is_new) proposal.profile = *sample.profile;
  CsvProfile& profile = proposal.profile;
  RETURN_IF_ERROR(apply_options(options, header, profile));
  ProfileBuilder builder(sample.table, currency, proposal);
  if (is_new) builder.choose_defaults(options);
  if (options.date_order.empty()) builder.choose_date_order();
  if (options.decimal_separator.empty()) builder.choose_decimal_separator();
  if (!options.is_all_settled && profile.settled_values.empty()) builder.choose_settled_values();
  if (options.outgoing_cells.empty()) builder.choose_outgoing_values();
  RETURN_IF_ERROR(builder.check_header_currency());
  if (profile.reference_indexes.empty() && profile.date_indexes.empty()) {
    proposal.open_questions.emplace_back(
        "Nothing tells two equal transfers apart: add --reference-column or --date-column.");
  }
  builder.learn_row_shapes();
  builder.learn_known_values();
  builder.learn_titles();
  return proposal;
}

std::string propose_profile_name(std::span<const CsvProfile> profiles) {
  std::string name = "bank";
  for (int number = 2; std::ranges::count(profiles, name, &CsvProfile::name) > 0; ++number) {
    name = fmt::format("bank-{}", number);
  }
  return name;
}

}  // namespace larkspur::bank_import
