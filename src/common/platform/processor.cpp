#include "common/platform/processor.hpp"

#if defined(__linux__) && defined(__aarch64__)
#include <sys/auxv.h>
#elifdef __x86_64__
#include <cpuid.h>
#endif

namespace larkspur::platform {

bool has_aes_instructions() {
#if defined(__linux__) && defined(__aarch64__)
  return (getauxval(AT_HWCAP) & HWCAP_AES) != 0;
#elifdef __x86_64__
  unsigned int features = 0;
  unsigned int unused = 0;
  return __get_cpuid(1, &unused, &unused, &features, &unused) != 0 && (features & bit_AES) != 0;
#elifdef __APPLE__
  return true;
#else
  return false;
#endif
}

}  // namespace larkspur::platform
