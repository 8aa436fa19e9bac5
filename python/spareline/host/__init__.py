"""The process as a host of the run: its connection, its rendezvous stores and SIGTERM."""
