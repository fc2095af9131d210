#pragma once

#include "catalog/catalog_index.hpp"
#include "verify/damaged_chunks.hpp"

// A catalog record is too small for addresses, so a finding names paths of an immutable link. Each
// home resolves them to chunks once. See docs/design/damage.md.
namespace larkspur {

// Applies to the home's damaged chunks the findings that are new to it: those in `index`, and the
// verdicts that an earlier release has stored only in the home. After an error some are missing.
Task<Result<>> import_findings(Job& job, const CatalogIndex& index);

// import_findings, and then read_damaged_chunks.
Task<Result<AddressPrefixes>> load_damaged_chunks(Job& job, const CatalogIndex& index);

}  // namespace larkspur
