#include "client/verify/damaged_chunks.hpp"

namespace larkspur {

Result<int64_t> query_damage_sequence(sqlite::Database& state) {
  ASSIGN_OR_RETURN(const auto sequence,
                   state.query_integer("SELECT max(sequence) FROM damaged_chunks"));
  return sequence.value_or(0);
}

Task<Result<AddressPrefixes>> read_damaged_chunks(Job& job) {
  return job.get_state().run_query([](sqlite::Database& database) -> Result<AddressPrefixes> {
    AddressPrefixes prefixes;
    RETURN_IF_ERROR(database.for_each_row(
        "SELECT DISTINCT address_prefix FROM damaged_chunks", {},
        [&](const sqlite::Row& row) { prefixes.push_back(row.get_integer(0)); }));
    std::ranges::sort(prefixes);
    return prefixes;
  });
}

Task<Result<int64_t>> read_damage_unix_time(Job& job) {
  return job.get_state().run_query([](sqlite::Database& database) -> Result<int64_t> {
    ASSIGN_OR_RETURN(const auto unix_time_s,
                     database.query_integer("SELECT max(unix_time_s) FROM findings "
                                            "WHERE id IN (SELECT finding_id FROM damaged_chunks)"));
    return unix_time_s.value_or(0);
  });
}

int64_t generate_finding_id(Job& job) { return static_cast<int64_t>(job.get_random()() | 1); }

Task<Result<>> add_damaged_chunks(Job& job, AddressPrefixes chunks) {
  auto insert_rows = [chunks = std::move(chunks), id = generate_finding_id(job),
                      time_s = to_unix_seconds(job.get_loop().get_unix_time())](
                         sqlite::Database& database) -> Result<> {
    RETURN_IF_ERROR(database.execute("REPLACE INTO findings VALUES (?, NULL, ?)", {id, time_s}));
    for (const uint64_t prefix : chunks) {
      RETURN_IF_ERROR(
          database.execute("INSERT INTO damaged_chunks VALUES (NULL, ?, ?)", {prefix, id}));
    }
    return {};
  };
  const SharedResult<void> commit = job.get_state().submit_mutation(std::move(insert_rows));
  co_return co_await commit.wait_for_result();
}

Task<Result<>> DamageRecorder::prepare_round() {
  if (known_prefixes_ || !job_.get_session().has_secret()) co_return {};
  CO_ASSIGN_OR_RETURN(const int64_t sequence,
                      co_await job_.get_state().run_query(query_damage_sequence));
  AddressPrefixes prefixes;
  if (sequence > 0) {
    CO_ASSIGN_OR_RETURN(prefixes, co_await read_damaged_chunks(job_));
  }
  // A concurrent call may have started a probe meanwhile.
  if (known_prefixes_) co_return {};
  known_sequence_ = sequence;
  known_prefixes_ = std::move(prefixes);
  co_return {};
}

void DamageRecorder::add_result(const ChunkAddress& address, bool has_holder) {
  if (!known_prefixes_) return;
  const uint64_t prefix = address.get_prefix();
  const bool was_damaged = std::ranges::binary_search(*known_prefixes_, prefix);
  if (has_holder) {
    if (missing_.erase(prefix) == 0 && !was_damaged) return;
    cleared_.insert(prefix);
  } else {
    cleared_.erase(prefix);
    missing_.insert(prefix);
  }
  if (!has_holder && finding_id_ == 0) {
    finding_id_ = generate_finding_id(job_);
    submit_mutation([id = finding_id_, time_s = to_unix_seconds(job_.get_loop().get_unix_time())](
                        sqlite::Database& database) {
      return database.execute("REPLACE INTO findings VALUES (?, NULL, ?)", {id, time_s});
    });
  }
  submit_mutation([prefix, has_holder, id = finding_id_,
                   sequence = known_sequence_](sqlite::Database& database) -> Result<> {
    RETURN_IF_ERROR(database.execute(
        "DELETE FROM damaged_chunks WHERE address_prefix = ? AND (sequence <= ? OR finding_id = ?)",
        {prefix, sequence, id}));
    if (has_holder) return {};
    return database.execute("INSERT INTO damaged_chunks VALUES (NULL, ?, ?)", {prefix, id});
  });
}

void DamageRecorder::submit_mutation(StateDatabase::Mutation mutation) {
  SharedResult<void> commit = job_.get_state().submit_mutation(std::move(mutation));
  if (commits_.empty() || commits_.back() != commit) commits_.push_back(std::move(commit));
}

Task<Result<>> DamageRecorder::wait_for_commit() const {
  for (const SharedResult<void>& commit : std::vector(commits_))
    CO_RETURN_IF_ERROR(co_await commit.wait_for_result());
  co_return {};
}

}  // namespace larkspur
