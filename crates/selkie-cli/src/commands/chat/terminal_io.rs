//! The terminal's mode and input during a chat.

use std::io;
use std::os::fd::AsFd;
use std::time::Duration;

use crossterm::cursor::Show;
use crossterm::event::{self, DisableBracketedPaste, EnableBracketedPaste, Event};
use crossterm::terminal::{EnterAlternateScreen, LeaveAlternateScreen, disable_raw_mode, enable_raw_mode};
use nix::poll::{PollFd, PollFlags, poll};
use nix::sys::signal::{Signal, raise};
use tokio::sync::mpsc;

/// How long a terminal that reads no output can delay a signal.
const RESTORE_TIMEOUT_MS: u16 = 1000;
/// How long the reader can still consume input after the chat has ended.
const EVENT_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// It bypasses the lock of standard output, which a blocked frame can hold when a signal arrives.
pub fn set_full_screen_mode(is_enabled: bool) -> io::Result<()> {
    let (output, mut commands) = (io::stdout(), Vec::new());
    if is_enabled {
        enable_raw_mode()?;
        // Without bracketed paste, each line of a paste would be sent as a message.
        crossterm::queue!(commands, EnterAlternateScreen, EnableBracketedPaste)?;
        nix::unistd::write(&output, &commands)?;
        // The alternate screen is empty, and this causes an `Event::Resize`.
        raise(Signal::SIGWINCH)?;
    } else {
        disable_raw_mode()?;
        crossterm::queue!(commands, DisableBracketedPaste, LeaveAlternateScreen, Show)?;
        if poll(&mut [PollFd::new(output.as_fd(), PollFlags::POLLOUT)], RESTORE_TIMEOUT_MS)? > 0 {
            nix::unistd::write(&output, &commands)?;
        }
    }
    Ok(())
}

/// crossterm's read of a closed terminal never returns, and its `EventStream` also reads on the polling thread.
pub fn spawn_event_reader() -> io::Result<mpsc::UnboundedReceiver<io::Result<Event>>> {
    // The first call installs the handler of SIGWINCH, which must precede the first frame.
    event::poll(Duration::ZERO)?;
    let (sender, receiver) = mpsc::unbounded_channel();
    std::thread::Builder::new().name("Input".into()).spawn(move || {
        while !sender.is_closed() {
            match event::poll(EVENT_POLL_INTERVAL) {
                Ok(false) => {}
                result => _ = sender.send(result.and_then(|_| event::read())),
            }
        }
    })?;
    Ok(receiver)
}
