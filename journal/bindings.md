# Wrappers around the generated bindings

## Problem

Six `sed` commands edited uniffi's output. One that no longer matched did nothing, and no linter saw the inserted code. Swift's
calls ignored cancellation, and `receive` did not compile for a caller on the main actor in Swift 6 mode.

## What replaced each edit

| Edit | Now |
|---|---|
| `receive` in three languages | A Kotlin class that delegates, a Python subclass and a Swift extension. A Kotlin extension would have needed a new import in every app. |
| Freeing the client of a cancelled `create`, twice | `PendingClient` in Rust holds the client, so no asynchronous call returns an object. |
| Python's `bytes` converter and continuations | The wrapper replaces three private attributes. The build imports it, which fails if one is gone. |

The Python subclass first had the generated class's name. mypy then kept the generated definition, so Kotlin and Python
generate `NativeClient`.

## Cancellation in Swift

| Option | Why |
|---|---|
| uniffi's `rust_future_cancel` | It has one function for each return type, and the generated Swift ends the process on a cancelled status. |
| A cancellation token, and a wrapper for each method | A new method would silently lack it. |
| A patch of the one polling loop | Chosen. Freeing the future cancels it, as in the other languages. The patch applies without fuzz or fails the build. |

The test passes with Swift 6.0.3 on Linux in Swift 6 mode. It runs only where `swiftc` is installed.

## Parity

The bindings lacked 20 of the Rust client's methods, and nothing showed it. `tests/parity.rs` now compares the two sets of names in the sources, and
lists the exceptions. It found one more within ten minutes. It does not compare parameters or the fields of records. It also requires that
each asynchronous call can throw, because uniffi's Swift wraps the others in `try!`, which a cancellation would turn into a crash.

## Phone targets

`cargo check` would prove less than a static library, which also runs the code generator. All three targets take 17.5 minutes of CPU time from an empty
directory (EPYC, load 60 to 90 on 32 cores), without optimization and with the standard library. `cargo rustc --crate-type` takes one target at a time, so they run in turn.
