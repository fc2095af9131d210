# `get LINK` crashed under a memory limit

**Found by:** an independent tester (a model), limits.

**Symptom:** SIGABRT or SIGSEGV without JSON, under about 1% of the limits.

**Cause:** Hiding the link used OpenSSL before its allocator was replaced, and Asio throws `std::bad_alloc` without the
new-handler.

**Fix:** The handlers are installed first. An uncaught `std::bad_alloc` or a lack of descriptors is `resource_exhausted`.

**Tests:** `tests/faults/client/test_get_reports_exhausted_memory.py`.
