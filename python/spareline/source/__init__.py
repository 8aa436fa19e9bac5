"""The script's code: which modules are its own, and the text that Python has loaded."""
