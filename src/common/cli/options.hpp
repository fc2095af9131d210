#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "common/core/endpoint.hpp"
#include "common/core/units.hpp"

// Options whose invalid values are usage errors. `target` may be the value's type or an optional of
// it, and keeps its value if the option is absent.
namespace larkspur {

// `parse` takes a std::string_view and returns a Result. A `name` without dashes is positional.
template <typename Target, typename Parser>
CLI::Option* add_parsed_option(CLI::App& command, const std::string& name, Target& target,
                               Parser parse, const std::string& description) {
  const auto assign = [&target, name, parse](const std::string& text) {
    auto value = parse(text);
    if (!value) throw CLI::ValidationError(name, value.error().message);
    target = std::move(*value);
  };
  return command.add_option_function<std::string>(name, assign, description);
}

template <typename Target>
CLI::Option* add_size_option(CLI::App& command, const std::string& name, Target& target,
                             const std::string& description) {
  return add_parsed_option(command, name, target, parse_size, description)->type_name("SIZE");
}

template <typename Target>
CLI::Option* add_duration_option(CLI::App& command, const std::string& name, Target& target,
                                 const std::string& description) {
  return add_parsed_option(command, name, target, parse_duration, description)
      ->type_name("DURATION");
}

template <typename Target>
CLI::Option* add_endpoint_option(CLI::App& command, const std::string& name, Target& target,
                                 const std::string& description) {
  return add_parsed_option(command, name, target, HostPort::from_text, description)
      ->type_name("HOST:PORT");
}

// Parses a decimal integer from 0 to 2^63 - 1. CLI11's own conversion reads "010" as octal and
// saturates on overflow, which is unacceptable for money.
Result<int64_t> parse_decimal(std::string_view text);

template <typename Target>
CLI::Option* add_integer_option(CLI::App& command, const std::string& name, Target& target,
                                const std::string& description) {
  return add_parsed_option(command, name, target, parse_decimal, description)->type_name("INTEGER");
}

}  // namespace larkspur
