//! What the chat shows.

use std::collections::{BTreeMap, BTreeSet};

use ratatui::Frame;
use ratatui::layout::{Constraint, Layout, Rect};
use ratatui::style::Stylize;
use ratatui::text::{Line, Span};
use ratatui::widgets::{Block, Padding, Paragraph};
use selkie_client::{Attachment, HistoryCursor, HistoryEntry, Membership, SendState, Status, StopReason};
use tui_input::Input;

use super::wrap::{MIN_LINE_WIDTH, insert_padding, merge_padding, wrap_text};
use crate::commands::attachment::describe_attachment;
use crate::output::{escape_controls, format_time};

/// The time and the state. Text starts to the right of it on every line, so it cannot imitate either.
const GUTTER_WIDTH: usize = "12:34 accepted | ".len();

pub struct Screen {
    pub channel: String,
    pub history: Vec<HistoryEntry>,
    pub status: Status,
    pub input: Input,
    /// How far the view is above the newest line.
    pub scroll_lines: usize,
    /// The height of the history area in the last frame.
    pub visible_lines: usize,
    /// The entries of `history` in the last frame whose lines have all been shown, in that frame or an earlier one.
    pub shown_indices: BTreeSet<usize>,
    /// The indices of the lines that have been shown, by entry and width.
    shown_lines: BTreeMap<(HistoryCursor, usize), BTreeSet<usize>>,
    /// Why the last message was not queued. Its text stays in `input`.
    pub error: Option<String>,
}

impl Screen {
    pub fn new(channel: String, history: Vec<HistoryEntry>, status: Status) -> Self {
        Self {
            channel,
            history,
            status,
            input: Input::default(),
            scroll_lines: 0,
            visible_lines: 0,
            shown_indices: BTreeSet::new(),
            shown_lines: BTreeMap::new(),
            error: None,
        }
    }

    pub fn render(&mut self, frame: &mut Frame<'_>) {
        let layout = Layout::vertical([Constraint::Fill(1), Constraint::Length(3), Constraint::Length(1)]);
        let [history_area, input_area, status_area] = layout.areas(frame.area());
        self.render_history(frame, history_area);
        self.render_input(frame, input_area);
        frame.render_widget(self.describe_status(), status_area);
        merge_padding(frame.buffer_mut());
    }

    fn render_history(&mut self, frame: &mut Frame<'_>, area: Rect) {
        let title = Line::from(format!(" {} ", escape_controls(&self.channel))).bold();
        let block = Block::bordered()
            .title(title)
            .title(Line::from(" UTC ").dim().right_aligned())
            .padding(Padding::horizontal(1));
        let (width, height) = (usize::from(block.inner(area).width), usize::from(block.inner(area).height));
        let newest_first = self.history.iter().enumerate().rev().flat_map(|(entry_index, entry)| {
            let lines = format_entry(entry, width).into_iter().enumerate().rev();
            let line_count = lines.len();
            lines.map(move |(line_index, line)| ((entry_index, line_index, line_count), line))
        });
        let lines: Vec<_> = newest_first.take(self.scroll_lines + height).collect();
        (self.scroll_lines, self.visible_lines) = (lines.len().saturating_sub(height), height);
        let (positions, lines): (Vec<_>, Vec<Line<'_>>) = lines.into_iter().rev().take(height).unzip();
        self.shown_indices.clear();
        for (entry_index, line_index, line_count) in
            positions.into_iter().filter(|_| width >= GUTTER_WIDTH + MIN_LINE_WIDTH)
        {
            let shown_lines = self.shown_lines.entry((self.history[entry_index].cursor, width)).or_default();
            shown_lines.insert(line_index);
            if shown_lines.len() >= line_count {
                self.shown_indices.insert(entry_index);
            }
        }
        frame.render_widget(Paragraph::new(lines).block(block), area);
    }

    fn render_input(&self, frame: &mut Frame<'_>, area: Rect) {
        let block = Block::bordered().title(Line::from(" Enter sends · PgUp/PgDn scroll · Esc quits ").dim());
        let inner = block.inner(area);
        let before_cursor: String = self.input.value().chars().take(self.input.cursor()).collect();
        let cursor =
            u16::try_from(Span::raw(insert_padding(&escape_controls(&before_cursor))).width()).unwrap_or(u16::MAX);
        let scroll = cursor.saturating_sub(inner.width.saturating_sub(1));
        frame.render_widget(
            Paragraph::new(insert_padding(&escape_controls(self.input.value()))).scroll((0, scroll)).block(block),
            area,
        );
        frame.set_cursor_position((inner.x + (cursor - scroll), inner.y));
    }

    fn describe_status(&self) -> Line<'static> {
        if let Some(error) = &self.error {
            return format!(" not sent: {}", escape_controls(error)).red().into();
        }
        let Status { membership, quota, is_connected, lost_epoch_count, .. } = self.status;
        let state = match membership {
            Membership::Active if is_connected => " connected".green(),
            Membership::Active => " connecting".yellow(),
            _ => format!(" {membership}").red(),
        };
        let (remaining, limit, seconds) = (quota.remaining, quota.limit, quota.resets_in.as_secs() + 1);
        let loss = if lost_epoch_count > 0 {
            format!(" · {lost_epoch_count} epoch(s) lost by relays")
        } else {
            String::new()
        };
        Line::from(vec![
            state,
            loss.red(),
            format!(" · {remaining} of {limit} messages left · new quota in {seconds} s").into(),
        ])
    }
}

fn format_entry(entry: &HistoryEntry, width: usize) -> Vec<Line<'static>> {
    let (state, reason) = match &entry.send_state {
        None => ("        ".into(), None),
        Some(_) if entry.stop_reason == Some(StopReason::UploadFailed) => {
            ("failed  ".red(), Some("(the file was not uploaded)".into()))
        }
        Some(SendState::Pending) if entry.is_deferred => ("deferred".yellow(), None),
        Some(SendState::Pending) => ("pending ".yellow(), None),
        Some(SendState::Unconfirmed) if entry.stop_reason == Some(StopReason::Expired) => ("expired ".red(), None),
        Some(SendState::Unconfirmed) => ("unknown ".yellow(), None),
        Some(SendState::Accepted { .. }) => ("accepted".green(), None),
        Some(SendState::Rejected { code, .. }) => ("rejected".red(), Some(format!("({})", code.name()))),
    };
    let text = match Attachment::from_payload(&entry.payload) {
        Some(attachment) => describe_attachment(entry.id, &attachment, None).0.into(),
        None => String::from_utf8_lossy(&entry.payload),
    };
    let paragraphs = text.split('\n').map(escape_controls).chain(reason);
    let mark = if entry.is_backdated { '?' } else { ' ' };
    // Characters 11 to 15 of an RFC 3339 time are the hour and minute.
    let mut gutter = Some([format!("{}{mark}", &format_time(entry.time).to_string()[11..16]).dim(), state]);
    let format_line = |text: String| {
        let [time, state] = gutter.take().unwrap_or_else(|| ["      ".into(), "        ".into()]);
        Line::from(vec![time, state, " │ ".dim(), insert_padding(&text).into()])
    };
    let text_width = width.saturating_sub(GUTTER_WIDTH).max(MIN_LINE_WIDTH);
    paragraphs.flat_map(|paragraph| wrap_text(&paragraph, text_width)).map(format_line).collect()
}

#[cfg(test)]
mod tests {
    use selkie_client::MessageUid;
    use selkie_protocol::{Epoch, Timestamp};

    use super::*;

    fn format_lines(payload: &[u8], send_state: Option<SendState>) -> Vec<String> {
        let entry = HistoryEntry {
            cursor: Default::default(),
            id: MessageUid([0; 16]),
            payload: payload.into(),
            time: Timestamp(45_240_000),
            send_state,
            is_deferred: false,
            sort_key: Default::default(),
            is_backdated: false,
            stop_reason: None,
        };
        format_entry(&entry, 40).iter().map(ToString::to_string).collect()
    }

    #[test]
    fn long_text_wraps_beside_its_state() {
        let lines = format_lines(b"a message that needs two lines", Some(SendState::Accepted { epoch: Epoch(1) }));
        assert_eq!(lines, ["12:34 accepted │ a message that needs", "               │ two lines"]);
    }

    #[test]
    fn hostile_text_cannot_move_the_cursor_or_imitate_a_state() {
        let lines = format_lines(b"\x1b[2J\xff\n12:35 accepted", None);
        assert_eq!(lines, ["12:34          │ \\u{1b}[2J\u{fffd}", "               │ 12:35 accepted"]);
    }
}
