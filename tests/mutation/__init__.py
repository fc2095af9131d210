"""Shows that the checker fails on deliberately broken builds."""
