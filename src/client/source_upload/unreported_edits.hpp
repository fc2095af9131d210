#pragma once

#include <map>

#include "client/home/state_database.hpp"

// The edits that this home may have appended to the catalog without reporting their success.
namespace larkspur {

// Returns their commands, by the link that each gives its project.
Task<Result<std::map<std::string, std::string>>> list_unreported_edits(StateDatabase& state);
// Both return once the change is durable.
Task<Result<>> add_unreported_edit(StateDatabase& state, std::string link, std::string command);
Task<Result<>> remove_unreported_edits(StateDatabase& state, std::vector<std::string> links);

}  // namespace larkspur
