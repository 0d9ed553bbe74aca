"""Judges a history against the promises. It imports nothing from the recorder."""
