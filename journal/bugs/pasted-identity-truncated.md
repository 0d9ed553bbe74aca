# A long identity code could not be pasted

**Found by** a model-run test of apps and the terminal commands. With 50 channels, `identity import` on a terminal reported a
wrong checksum.

**Cause.** A Linux terminal in canonical mode keeps 4,095 bytes of a line.

**Fix.** On a terminal the command prompts, and reads up to Ctrl-D without canonical mode or echo.

**Test:** `identity_code_longer_than_a_canonical_line_can_be_pasted`.
