"""Judges a test bed run against the promises. It shares no code with the product."""
