"""Tensors as bytes, and nested values as JSON plus tensors."""
