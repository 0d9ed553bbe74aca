//! The one policy for panics: they end the process.
//!
//! Tokio catches a task's panic, and most tasks are never joined. A service that has lost one would keep answering its
//! health checks, whereas a process that exits is restarted by its service manager.

use std::io::{self, Write};
use std::panic;

/// The status with which Rust exits after a panic of the main thread.
const PANIC_EXIT_STATUS: i32 = 101;

/// Ends the process at a panic on any thread. Programs call it first.
pub fn exit_on_panic() {
    install_hook(|| true);
}

/// Ends the process at a panic in a spawned Tokio task. Tests call it, because their own assertions must unwind.
pub fn exit_on_task_panic() {
    static INSTALLATION: std::sync::Once = std::sync::Once::new();
    INSTALLATION.call_once(|| install_hook(|| tokio::task::try_id().is_some()));
}

fn install_hook(is_fatal: fn() -> bool) {
    let report_panic = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        report_panic(info);
        if is_fatal() {
            // A test harness captures the report above, and would print it only at the test's end.
            let thread = std::thread::current();
            _ = writeln!(io::stderr(), "exiting, because thread {} {info}", thread.name().unwrap_or("<unnamed>"));
            std::process::exit(PANIC_EXIT_STATUS);
        }
    }));
}

#[cfg(test)]
mod tests {
    use super::*;

    const POLICY_VARIABLE: &str = "SELKIE_TEST_PANIC_POLICY";

    /// Runs itself in a child process for each policy.
    #[tokio::test]
    async fn panic_of_a_task_ends_the_process() {
        if let Ok(policy) = std::env::var(POLICY_VARIABLE) {
            match policy.as_str() {
                "any" => exit_on_panic(),
                "task" => exit_on_task_panic(),
                _ => {}
            }
            return drop(tokio::spawn(async { panic!("injected failure") }).await);
        }
        for (policy, expected_status) in [("any", PANIC_EXIT_STATUS), ("task", PANIC_EXIT_STATUS), ("none", 0)] {
            let mut command = std::process::Command::new(std::env::current_exe().unwrap());
            let output = command.arg("panic_of_a_task_ends_the_process").env(POLICY_VARIABLE, policy).output().unwrap();
            assert_eq!(output.status.code(), Some(expected_status), "policy {policy}");
            assert_eq!(String::from_utf8_lossy(&output.stderr).contains("injected failure"), expected_status != 0);
        }
    }
}
