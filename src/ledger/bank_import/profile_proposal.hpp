#pragma once

#include "ledger/bank_import/csv_layout.hpp"
#include "ledger/bank_import/profile_options.hpp"

// All guessing about a CSV file is here. Its result credits nothing until a treasurer has saved it.
namespace larkspur::bank_import {

struct ProfileProposal {
  CsvProfile profile;
  // What neither the options nor the file settle. The profile then has a guess, and must not be
  // saved.
  std::vector<std::string> open_questions{};
};

// Returns the profile that `options` and `sample` describe. It extends the sample's saved one if
// that has the same name.
Result<ProfileProposal> propose_profile(const CsvExport& sample, const ProfileOptions& options,
                                        const Currency& currency);

// Returns a name that none of `profiles` has.
std::string propose_profile_name(std::span<const CsvProfile> profiles);

}  // namespace larkspur::bank_import
