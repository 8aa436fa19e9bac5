"""The worker's process: its launcher, threads, output and environment."""
