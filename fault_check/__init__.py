"""Records what clients send and receive while a network fails, and checks the record. See README.md."""
