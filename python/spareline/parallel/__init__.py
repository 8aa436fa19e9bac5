"""Process groups for a model that is sharded over the hosts of one group."""
