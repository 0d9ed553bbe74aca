//! `selkie chat`: one channel in the terminal.

mod screen;
mod terminal_io;
mod wrap;

use std::io::{self, IsTerminal};
use std::mem::ManuallyDrop;
use std::time::Duration;

use anyhow::{Result, ensure};
use crossterm::event::{Event, KeyCode, KeyModifiers};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::getpgrp;
use ratatui::backend::{Backend, CrosstermBackend};
use ratatui::{DefaultTerminal, Terminal};
use selkie_client::Client;
use selkie_protocol::MAX_PAYLOAD_BYTES;
use tui_input::Input;
use tui_input::backend::crossterm::EventHandler;

use self::screen::Screen;
use self::terminal_io::{set_full_screen_mode, spawn_event_reader};
use super::contact::find_chat;
use super::outbox::flush_outbox;
use crate::home::Home;
use crate::terminal::TerminalGuard;

/// How many more messages are loaded when the view reaches the oldest loaded one.
const PAGE_MESSAGES: usize = 500;
const SCROLL_STEP_LINES: usize = 10;
/// The quota's countdown changes once a second.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    /// The channel or contact
    name: String,
}

pub async fn run_chat(arguments: Arguments, home: &Home) -> Result<()> {
    let client = home.open_client()?;
    find_chat(&client, &arguments.name).await?;
    let history = client.list_history(&arguments.name, PAGE_MESSAGES)?;
    let screen = Screen::new(arguments.name, history, client.get_status()?);
    ensure!(io::stdin().is_terminal() && io::stdout().is_terminal(), "chat needs a terminal; use `send` and `listen`");
    let guard = TerminalGuard::enable_mode(set_full_screen_mode)?;
    // Its drop would panic on a closed terminal. The guard shows the cursor instead.
    let mut terminal = ManuallyDrop::new(Terminal::new(CrosstermBackend::new(io::stdout()))?);
    let result = run_event_loop(&client, &mut terminal, screen).await;
    drop(guard);
    flush_outbox(&client, None, None).await;
    result
}

async fn run_event_loop(client: &Client, terminal: &mut DefaultTerminal, mut screen: Screen) -> Result<()> {
    let (mut events, mut changes) = (spawn_event_reader()?, client.watch_changes());
    loop {
        // Without bracketed paste, each pasted character is an event.
        if events.is_empty() {
            draw_screen(client, terminal, &mut screen)?;
        }
        tokio::select! {
            event = events.recv() => match event.transpose()? {
                // This clears the screen even if the size is unchanged, so that the next frame is drawn in full.
                Some(Event::Resize(..)) => {
                    let size = terminal.size()?;
                    terminal.resize(size.into())?;
                }
                // In raw mode the terminal does not signal the process group itself.
                Some(event) if is_control_key(&event, 'z') => killpg(getpgrp(), Signal::SIGTSTP)?,
                Some(event) if !is_quit(&event) => handle_input(client, &mut screen, &event),
                _ => return Ok(()),
            },
            Ok(()) = changes.changed() => {
                screen.history = client.list_history(&screen.channel, screen.history.len().max(PAGE_MESSAGES))?;
            }
            () = tokio::time::sleep(REFRESH_INTERVAL) => {}
        }
    }
}

/// Loads the older messages that the view needs, draws it, and marks the messages that it shows as read.
fn draw_screen(
    client: &Client,
    terminal: &mut Terminal<impl Backend<Error: Send + Sync + 'static>>,
    screen: &mut Screen,
) -> Result<()> {
    // Each message takes at least one line.
    let line_count = screen.scroll_lines + usize::from(terminal.size()?.height);
    if let Some(oldest) = screen.history.first().filter(|_| screen.history.len() < line_count) {
        let limit = line_count - screen.history.len() + PAGE_MESSAGES;
        screen.history.splice(..0, client.list_history_before(&screen.channel, oldest.cursor, limit)?);
    }
    screen.status = client.get_status()?;
    terminal.draw(|frame| screen.render(frame))?;
    if screen.status.unread_count > 0 {
        let entries = Vec::from_iter(screen.shown_indices.iter().map(|&index| screen.history[index].clone()));
        // After a failure they stay unread, and the next frame tries again.
        _ = client.mark_entries_read(&screen.channel, &entries);
    }
    Ok(())
}

fn is_quit(event: &Event) -> bool {
    event.as_key_press_event().is_some_and(|key| key.code == KeyCode::Esc) || is_control_key(event, 'c')
}

fn is_control_key(event: &Event, letter: char) -> bool {
    event
        .as_key_press_event()
        .is_some_and(|key| key.code == KeyCode::Char(letter) && key.modifiers.contains(KeyModifiers::CONTROL))
}

fn has_control_modifier(event: &Event) -> bool {
    event.as_key_press_event().is_some_and(|key| key.modifiers.contains(KeyModifiers::CONTROL))
}

fn insert_paste(screen: &mut Screen, text: &str) {
    // Terminals paste a line break as a carriage return.
    let (text, value, cursor) =
        (text.replace("\r\n", "\n").replace('\r', "\n"), screen.input.value(), screen.input.cursor());
    let byte_count = value.len() + text.len();
    if byte_count > MAX_PAYLOAD_BYTES {
        screen.error =
            Some(format!("the paste would make {byte_count} bytes, and at most {MAX_PAYLOAD_BYTES} are allowed"));
        return;
    }
    let (before, after) = value.split_at(value.char_indices().nth(cursor).map_or(value.len(), |(index, _)| index));
    screen.input = Input::new([before, &text, after].concat()).with_cursor(cursor + text.chars().count());
}

fn handle_input(client: &Client, screen: &mut Screen, event: &Event) {
    let was_empty = screen.input.value().is_empty();
    let step_lines = SCROLL_STEP_LINES.min(screen.visible_lines);
    screen.error = None;
    match (event, event.as_key_press_event().map(|key| key.code)) {
        (Event::Paste(text), _) => insert_paste(screen, text),
        // Such a text cannot be sent, and each insertion takes time in proportion to its length.
        (_, Some(KeyCode::Char(_)))
            if screen.input.value().len() > MAX_PAYLOAD_BYTES && !has_control_modifier(event) =>
        {
            screen.error = Some(format!("the text has more than {MAX_PAYLOAD_BYTES} bytes"));
        }
        (_, Some(KeyCode::PageUp)) => screen.scroll_lines += step_lines,
        (_, Some(KeyCode::PageDown)) => screen.scroll_lines = screen.scroll_lines.saturating_sub(step_lines),
        (_, Some(KeyCode::Enter)) if !was_empty => {
            match client.send(&screen.channel, screen.input.value().as_bytes()) {
                Ok(_) => (screen.input, screen.scroll_lines) = Default::default(),
                Err(error) => screen.error = Some(error.to_string()),
            }
        }
        _ => _ = screen.input.handle_event(event),
    }
    if was_empty
        && !screen.input.value().is_empty()
        && let Err(error) = client.prepare_for(&screen.channel)
    {
        screen.error = Some(error.to_string());
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use rand::prelude::*;
    use ratatui::backend::TestBackend;
    use ratatui::buffer::CellWidth;

    use super::*;
    use crate::commands::test_home::{create_client, insert_messages};

    #[tokio::test]
    async fn every_message_of_a_backlog_is_shown_or_unread() {
        scroll_through_backlog(24, SCROLL_STEP_LINES);
        scroll_through_backlog(10, 4);
    }

    fn scroll_through_backlog(row_count: u16, step_lines: usize) {
        const MESSAGE_COUNT: usize = PAGE_MESSAGES + 140;
        let home = tempfile::tempdir().unwrap();
        let client = create_client(home.path());
        insert_messages(home.path(), 1, (0..MESSAGE_COUNT).map(|index| format!("text-{index}")));

        let history = client.list_history("chat", PAGE_MESSAGES).unwrap();
        let mut screen = Screen::new("chat".into(), history, client.get_status().unwrap());
        let (mut terminal, mut shown_texts) = (Terminal::new(TestBackend::new(60, row_count)).unwrap(), HashSet::new());
        for _ in 0..MESSAGE_COUNT / step_lines {
            draw_screen(&client, &mut terminal, &mut screen).unwrap();
            let content = terminal.backend().to_string();
            shown_texts.extend(content.split(' ').filter(|word| word.starts_with("text-")).map(String::from));
            assert_eq!(shown_texts.len() + client.get_status().unwrap().unread_count as usize, MESSAGE_COUNT);
            handle_input(&client, &mut screen, &Event::Key(KeyCode::PageUp.into()));
        }
        assert_eq!(shown_texts.len(), MESSAGE_COUNT);
    }

    #[tokio::test]
    async fn message_is_read_only_if_all_its_characters_were_shown() {
        const FRAGMENTS: [&str; 14] =
            ["❤️", "1️⃣", "👨‍👩‍👧", "ﾊﾟ", "🇩🇪", "世", "e\u{301}", "لا", "क्षि", "ᄀᄀᄀ", "NOT", "a", " ", "\n"];
        let (home, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
        let client = create_client(home.path());
        let remove_blanks = |text: &str| text.replace([' ', '\n', '│'], "");
        for column_count in (18..=80).rev() {
            let fragments = &FRAGMENTS[..FRAGMENTS.len() - usize::from(column_count % 3)];
            let text: String = (0..100).map(|_| *fragments.choose(&mut rng).unwrap()).collect();
            insert_messages(home.path(), 1, [text.clone()]);
            let status = client.get_status().unwrap();
            let unread_count = status.unread_count;
            let mut screen = Screen::new("chat".into(), client.list_history("chat", 1).unwrap(), status);
            let mut terminal = Terminal::new(TestBackend::new(column_count, 400)).unwrap();
            draw_screen(&client, &mut terminal, &mut screen).unwrap();
            let cells: String = terminal.backend().buffer().content.iter().map(|cell| cell.symbol()).collect();
            let is_shown = remove_blanks(&cells).contains(&remove_blanks(&text));
            let is_read = client.get_status().unwrap().unread_count < unread_count;
            assert_eq!([is_shown, is_read], [column_count >= 23; 2], "{column_count} columns: {text}");
        }
    }

    #[tokio::test]
    async fn vowel_sign_that_takes_a_cell_in_the_terminal_has_one_in_the_frame() {
        let home = tempfile::tempdir().unwrap();
        let client = create_client(home.path());
        insert_messages(home.path(), 1, ["বাংলা".repeat(15)]);
        let mut screen =
            Screen::new("chat".into(), client.list_history("chat", 1).unwrap(), client.get_status().unwrap());
        screen.input = "বাংলা".into();
        let mut terminal = Terminal::new(TestBackend::new(60, 24)).unwrap();
        draw_screen(&client, &mut terminal, &mut screen).unwrap();
        let cells = &terminal.backend().buffer().content;
        for (grapheme, width) in [("বাং", 3), ("লা", 2)] {
            let shown = cells.iter().filter(|cell| cell.symbol().ends_with(grapheme) && cell.cell_width() == width);
            assert_eq!(shown.count(), 16, "{grapheme}");
        }
    }

    #[tokio::test]
    async fn vowel_signs_at_the_start_of_a_line_are_shown() {
        for (prefix, marks, count) in [("ক", "\u{9be}", 300), ("ক", "\u{9be}\u{301}", 150), ("", "\u{9be}", 41)] {
            let home = tempfile::tempdir().unwrap();
            let client = create_client(home.path());
            insert_messages(home.path(), 1, [prefix.to_owned() + &marks.repeat(count)]);
            let mut screen =
                Screen::new("chat".into(), client.list_history("chat", 1).unwrap(), client.get_status().unwrap());
            let mut terminal = Terminal::new(TestBackend::new(62, 24)).unwrap();
            draw_screen(&client, &mut terminal, &mut screen).unwrap();
            let cells: String = terminal.backend().buffer().content.iter().map(|cell| cell.symbol()).collect();
            assert_eq!(cells.matches('\u{9be}').count(), count, "prefix = {prefix:?}, marks = {marks:?}");
        }
    }

    #[tokio::test]
    async fn long_message_stays_unread_until_each_line_was_shown() {
        let home = tempfile::tempdir().unwrap();
        let client = create_client(home.path());
        insert_messages(home.path(), 1, [Vec::from_iter((0..50).map(|index| format!("line-{index}"))).join("\n")]);
        let mut screen =
            Screen::new("chat".into(), client.list_history("chat", 1).unwrap(), client.get_status().unwrap());
        // The view was scrolled up when the message arrived.
        screen.scroll_lines = 50;
        let (mut terminal, mut is_end_shown) = (Terminal::new(TestBackend::new(60, 24)).unwrap(), false);
        while !is_end_shown {
            draw_screen(&client, &mut terminal, &mut screen).unwrap();
            is_end_shown = terminal.backend().to_string().contains("line-49");
            assert_eq!(client.get_status().unwrap().unread_count == 0, is_end_shown);
            handle_input(&client, &mut screen, &Event::Key(KeyCode::PageDown.into()));
        }
    }

    #[tokio::test]
    async fn paste_is_inserted_at_the_cursor_unless_the_text_would_be_too_long() {
        let home = tempfile::tempdir().unwrap();
        let client = create_client(home.path());
        let mut screen = Screen::new("chat".into(), Vec::new(), client.get_status().unwrap());
        screen.input = Input::from("éz").with_cursor(1);
        handle_input(&client, &mut screen, &Event::Paste("世\r\nb".into()));
        assert_eq!((screen.input.value(), screen.input.cursor()), ("é世\nbz", 4));
        handle_input(&client, &mut screen, &Event::Paste("a".repeat(65_536)));
        assert_eq!(screen.input.value().len(), "é世\nbz".len());
        assert!(screen.error.unwrap().contains("65536"));
    }
}
