"""Runs real Larkspur processes on shaped, firewalled links under faults; see docs/testbed.md."""
