"""Generates a man page and shell completion from the --help output of a program."""
