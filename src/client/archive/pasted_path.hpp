#pragma once

#include "client/archive/reader.hpp"

namespace larkspur {

// The bytes of `location.path` after `trimmed_size` were pasted by accident, unless a name really
// ends with them. Returns the longest such prefix that exists, or else that of `trimmed_size`.
Task<Result<LinkPath>> trim_absent_path(ArchiveReader& reader, LinkPath location,
                                        size_t trimmed_size);

}  // namespace larkspur
