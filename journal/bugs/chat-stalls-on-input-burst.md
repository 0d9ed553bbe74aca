# `chat` ignored the end of a burst of keys

**Found by** a model-run test of the terminal commands. After a paste of 3,000 characters without paste brackets, Enter sent nothing until
more keys arrived.

**Cause.** crossterm's default event source is edge-triggered, and returns after one read of 1,024 bytes.

**Fix.** Its `use-dev-tty` source is level-triggered.

**Cost.** A dependency on `filedescriptor`.

**Test:** `chat_reads_a_burst_of_keys_to_its_end`.
