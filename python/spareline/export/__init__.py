"""Reads an exported checkpoint, and writes it in other libraries' formats."""
