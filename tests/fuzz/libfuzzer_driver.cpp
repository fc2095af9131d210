#include <spdlog/spdlog.h>

#include "common/core/file.hpp"
#include "fuzz_target.hpp"

// Writes the seeds into the corpus directory, if the first argument is one.
extern "C" int LLVMFuzzerInitialize(const int* argument_count, char*** arguments) {
  spdlog::set_level(spdlog::level::off);
  if (*argument_count < 2 || !std::filesystem::is_directory((*arguments)[1])) return 0;
  const std::filesystem::path corpus = (*arguments)[1];
  size_t seed_index = 0;
  for (const std::string& seed : larkspur::fuzz::generate_seeds()) {
    const auto path = corpus / fmt::format("seed-{}", seed_index++);
    larkspur::write_file(path, seed, larkspur::Overwrite::kYes).value();
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  larkspur::fuzz::run_input({data, size});
  return 0;
}
