//! Word wrapping by the graphemes and widths that ratatui draws, which truncates a line that it measures as longer.

use ratatui::buffer::CellWidth;
use ratatui::style::Style;
use ratatui::text::Span;

/// The width of a wide character.
pub const MIN_LINE_WIDTH: usize = 2;

/// Splits `text`, which has no control character, into one or more lines of at most `max_width` cells.
pub fn wrap_text(text: &str, max_width: usize) -> Vec<String> {
    let (span, mut symbols) = (Span::raw(text), Vec::new());
    for grapheme in span.styled_graphemes(Style::new()).map(|grapheme| grapheme.symbol) {
        match usize::from(grapheme.cell_width()) {
            width if width <= max_width => symbols.push((grapheme, width)),
            // A character without a width of its own, such as U+FE0F, can add one cell to its predecessor.
            _ => symbols.extend(grapheme.split_inclusive(|_| true).map(|part| (part, part.cell_width().max(1).into()))),
        }
    }
    let (mut lines, mut line, mut line_width) = (Vec::new(), String::new(), 0);
    for word in symbols.chunk_by(|left, right| left.0 != " " && right.0 != " ") {
        for (index, &(symbol, width)) in word.iter().enumerate() {
            let required_width = if index == 0 { word.iter().map(|(_, width)| width).sum() } else { width };
            if symbol != " " && line_width > 0 && line_width + required_width > max_width {
                lines.push(std::mem::take(&mut line).trim_end_matches(' ').into());
                line_width = 0;
            }
            line.push_str(symbol);
            line_width += width;
        }
    }
    lines.push(line);
    lines
}
