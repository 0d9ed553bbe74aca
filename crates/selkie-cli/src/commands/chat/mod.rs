//! `selkie chat`: one channel in the terminal.

mod screen;

use std::io::{self, IsTerminal};
use std::time::Duration;

use anyhow::{Result, ensure};
use crossterm::event::{DisableBracketedPaste, EnableBracketedPaste, Event, EventStream, KeyCode, KeyModifiers};
use futures_util::StreamExt;
use ratatui::DefaultTerminal;
use selkie_client::Client;
use tui_input::InputRequest;
use tui_input::backend::crossterm::EventHandler;

use self::screen::Screen;
use crate::home::Home;

const MAX_SHOWN_MESSAGES: usize = 500;
const SCROLL_STEP_LINES: usize = 10;
/// The quota's countdown changes once a second.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    /// The channel
    name: String,
}

pub async fn run_chat(arguments: Arguments, home: &Home) -> Result<()> {
    let client = home.open_client()?;
    let history = client.list_history(&arguments.name, MAX_SHOWN_MESSAGES)?;
    let screen = Screen::new(arguments.name, history, client.get_status()?);
    ensure!(io::stdin().is_terminal() && io::stdout().is_terminal(), "chat needs a terminal; use `send` and `listen`");
    let mut terminal = ratatui::try_init()?;
    // Otherwise each line of a paste would be sent as a message.
    crossterm::execute!(io::stdout(), EnableBracketedPaste)?;
    let result = run_event_loop(&client, &mut terminal, screen).await;
    ratatui::restore();
    crossterm::execute!(io::stdout(), DisableBracketedPaste)?;
    result
}

async fn run_event_loop(client: &Client, terminal: &mut DefaultTerminal, mut screen: Screen) -> Result<()> {
    let (mut events, mut changes) = (EventStream::new(), client.watch_changes());
    loop {
        screen.status = client.get_status()?;
        terminal.draw(|frame| screen.render(frame))?;
        tokio::select! {
            event = events.next() => match event.transpose()? {
                Some(event) if !is_quit(&event) => handle_input(client, &mut screen, &event),
                _ => return Ok(()),
            },
            // Marks what is shown as read. A removed member receives nothing, and the status line says so.
            Ok(_) = client.receive(Some(&screen.channel)) => {}
            Ok(()) = changes.changed() => screen.history = client.list_history(&screen.channel, MAX_SHOWN_MESSAGES)?,
            () = tokio::time::sleep(REFRESH_INTERVAL) => {}
        }
    }
}

fn is_quit(event: &Event) -> bool {
    event.as_key_press_event().is_some_and(|key| {
        key.code == KeyCode::Esc || (key.code == KeyCode::Char('c') && key.modifiers.contains(KeyModifiers::CONTROL))
    })
}

fn handle_input(client: &Client, screen: &mut Screen, event: &Event) {
    let was_empty = screen.input.value().is_empty();
    screen.error = None;
    match (event, event.as_key_press_event().map(|key| key.code)) {
        (Event::Paste(text), _) => {
            // Terminals paste a line break as a carriage return.
            for character in text.replace("\r\n", "\n").replace('\r', "\n").chars() {
                screen.input.handle(InputRequest::InsertChar(character));
            }
        }
        (_, Some(KeyCode::PageUp)) => screen.scroll_lines += SCROLL_STEP_LINES,
        (_, Some(KeyCode::PageDown)) => screen.scroll_lines = screen.scroll_lines.saturating_sub(SCROLL_STEP_LINES),
        (_, Some(KeyCode::Enter)) if !was_empty => {
            match client.send(&screen.channel, screen.input.value().as_bytes()) {
                Ok(_) => (screen.input, screen.scroll_lines) = Default::default(),
                Err(error) => screen.error = Some(error.to_string()),
            }
        }
        _ => _ = screen.input.handle_event(event),
    }
    if was_empty && !screen.input.value().is_empty() {
        client.prepare();
    }
}
