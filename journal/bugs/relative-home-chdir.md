# A client with a relative home sent nothing after `chdir`

**Found by** a model-run test of apps and the terminal commands. It also blocked the other processes on the home.

**Cause.** The stamp file, the network file and the proving key were opened later by their relative paths.

**Fix.** Each path is made absolute when the client opens.

**Test:** `relative_home_survives_a_change_of_the_working_directory`.
