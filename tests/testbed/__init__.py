"""Runs real processes on shaped, firewalled links under faults; see docs/testing/testbed.md."""
