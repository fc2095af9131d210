#pragma once

#include <gtest/gtest.h>

// The last statement of a test that shows an open bug. If `promise` is false, the test is reported
// as skipped, which is GoogleTest's nearest result to an expected failure. Its other assertions
// still apply. The fix of the bug replaces this by EXPECT_TRUE.
// NOLINTNEXTLINE(cppcoreguidelines-macro-usage)
#define EXPECT_KNOWN_BUG(promise) \
  if (!(promise)) GTEST_SKIP() << "known bug: expected " #promise ". "
