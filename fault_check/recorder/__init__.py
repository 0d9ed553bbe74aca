"""Runs real processes under faults, and writes a history. It judges nothing."""
