# Bots took a fifth of a saturated relay's core

- **Found by** timing each role in a run of `new-year-lossy.toml`. Forged admissions took 3 of 30 cores, and acceptance halved when the flood began.
- **Cause.** The strangers' share of the CPU time did not depend on the relay's load.
- **Fix.** A saturated relay charges each stranger's handshake 5 ms more, and refunds that at the admission. Forged admissions fell from 6,100 to 2,300 a second.
- **Failed.** Without a limit, the charge would have cut a newcomer's chance in a large flood from 99 to 50%, as a reviewer calculated. It now leaves one turn for five sockets.
- **Cost.** A newcomer needs more dials at a saturated relay during a flood.
- **Test.** `saturated_relay_takes_turns_from_bots_but_leaves_one_for_five_sockets`.
