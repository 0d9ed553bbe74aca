# Setup commands overwrote the files of another network

Found by a model-run test of operators' mistakes. `network create` and `devnet` replaced an existing `proving.key`, and
`relay init` a `network.toml`.

**Cause.** Only the secret files were created exclusively.

**Fix.** Each command checks all of its targets before the first write. A proving key or network file with the expected content
may stay, because `--dir` can be the directory that it came from.

**Test.** `setup_commands_refuse_to_overwrite_the_files_of_another_network`.
