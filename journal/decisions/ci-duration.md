# The duration of CI

CI took 31 to 38 minutes on 32 cores, and the goal was 15 with warm caches. It now takes 12, and no test was dropped. All figures are single runs on one machine.

| Cause | Change | Gain by itself |
|---|---|---|
| The compiler cache's keys contained the checkout's path, so a fresh clone missed | `CCACHE_BASEDIR`, and a mapped debug prefix | The release build of a fresh clone takes 7 s instead of 203 s |
| Each file parsed the standard library, fmt, spdlog, JSON and protobuf | precompiled headers | 20 sampled files took 60 s instead of 85. It matters only where the cache misses |
| clang-tidy checked over 1,100 files each time | `tools/run_clang_tidy.py` skips a file that has passed with the same inputs | Two files take 0.8 s instead of 5.2. The whole was not timed by itself |
| The stages ran in turn, although the tests of real processes mostly wait | three concurrent sequences, with more processes each | They took 693 s (unit tests, then sanitizers), 483 s (system) and 521 s (faults), in a run of 716 s |

## Options that lost

- **`target_precompile_headers`** writes a header into the build directory, whose path the precompiled file would contain. We did not try it. A header that is built from `/dev/null` and `--include` options is byte for byte equal in two checkouts.
- **Ninja's dependency log as the key of clang-tidy's cache** is stale when the linter runs before a build. `clang-scan-deps` is exact and fast enough.

## What remains

The unit and sanitizer tests set the duration, on half of the cores. Beside a network of 900 nodes on the same cores, the smoke scenario and one fault test exceeded their timeouts, so CI needs the machine to itself.
