# A relay's crash could end an app with SIGPIPE

- **Found by:** a model-run test of apps, once, in a Python process with the default action for that signal.
- **Cause:** TLS writes its records with `writev`, which has no `MSG_NOSIGNAL`. Rust programs ignore the signal, but a library's host need not.
- **Fix:** on Linux and Android, the direct and the SOCKS5 dialer use `sendmsg` with that flag. On Apple's systems, the socket library sets `SO_NOSIGPIPE`.
- **Cost:** none.
- **Rejected:** plain writes, which would send each TLS record in a packet of its own.
- **Test:** `write_to_a_closed_connection_raises_no_signal`.
