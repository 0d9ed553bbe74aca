# Eight smaller failures on unusual input

**Found by** a model-run test of apps and the terminal commands. Each has a test.

| Failure | Cause and fix | Test |
|---|---|---|
| `listen 1</dev/null` marked messages as read | Rust's `Stdout` takes EBADF for success. A read-only output now counts as closed. | `mistyped_option_and_read_only_output_consume_no_message` |
| `send CHANNEL --stdn` sent the typo | A text may start with a hyphen. One word in the form of a long option now needs `--`. | The same |
| `send` said "still queued" after `channel leave` | Every failed wait had that context. It now says that the channel was left. | `send_does_not_report_the_message_of_a_left_channel_as_queued` |
| A concurrent first `register` failed with "database is locked" | The switch to WAL bypasses the busy handler, so it is retried. | `first_open_waits_for_another_process_that_creates_the_database` |
| A restored backup kept mode 0400 | Only modes open to other users were corrected. Now all are. | `restored_read_only_backup_becomes_writable` |
| `register` did not replace an invalid `network.toml` | It parsed the old file first. An invalid one now counts as missing, and the database pins the network. | `invalid_network_file_in_the_home_is_replaced` |
| The documented `write_backup` call failed | Its directory was missing, and is now created. | `backup_creates_its_directory` |
| Python's `send` refused a `bytearray` | uniffi copies only `bytes`, so the bindings convert first. | `exchange.py` |
