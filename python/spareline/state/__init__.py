"""The state that a commit changes: how it is read, digested, saved and installed."""
