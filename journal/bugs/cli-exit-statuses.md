# The CLI gave wrong exit statuses, and a panic of the library was a hang

Found by a model-run test of the clients, in part as leads.

**A failed standard error gave 101,** because `eprintln!` panics. One helper now ignores the failure, and clippy denies the
macros. Test: `failed_standard_error_does_not_change_the_exit_status`.

**`listen >&-` marked messages as read,** because Rust's runtime opens `/dev/null` in place of a closed descriptor. A constructor
now looks before it does. Test: `closed_standard_output_leaves_messages_unread`.

**`send CHANNEL -h` exited with 0** and sent nothing. It is now a usage error. Test:
`help_option_in_place_of_the_text_is_not_reported_as_sent`.

**`listen --timeout 0` exited with 5 on a healthy network,** in 2 of 82 quick runs. It waited 3 s, and a relay's admission quota
refills in 5 s. It now waits up to 15 s unless dialing fails, and two more series had no failure. Test:
`short_listen_waits_for_a_connection_that_is_only_slow`.

**A panic of the driver or of its tasks left every waiting call hanging.** They now fail with `DriverStopped`, and the lock is
released. Test: `panic_in_the_background_fails_the_waiting_calls_and_releases_the_home`.
