"""Which samples each batch has, and how it is loaded."""
