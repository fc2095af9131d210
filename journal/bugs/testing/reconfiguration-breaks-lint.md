# A reconfiguration could fail the linters in CI

**Found by** a developer (a model), in one run of `.ci/run`.

**Symptom.** clang-tidy did not find `core/async.hpp`, although the file compiled.

**Cause.** Each test target configures the build again, which deleted and recreated the links to all headers. `.ci/run` lints meanwhile.

**Fix.** Configuring adds and removes only the links that changed.

**Test.** None in CI. By hand, a loop that checks one link during `cmake --preset release` misses it with the old code, and never with the new.
