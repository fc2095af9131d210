"""Drives the built programs, for system tests and benchmarks."""
