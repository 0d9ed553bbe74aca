//! Word wrapping by the graphemes and widths that ratatui draws, which truncates a line that it measures as longer.

use std::num::NonZeroU16;

use icu_properties::CodePointMapData;
use icu_properties::props::GeneralCategory;
use ratatui::buffer::{Buffer, CellDiffOption, CellWidth};
use ratatui::style::{Modifier, Style};
use ratatui::text::Span;

/// The width of a wide character.
pub const MIN_LINE_WIDTH: usize = 2;
/// Reserves a cell for the grapheme before it. Escaped text never contains it.
const PADDING: &str = "\u{2028}";
/// The dotted circle, which is the base of the spacing marks that start a line. ratatui skips a grapheme without a width.
const PLACEHOLDER_BASE: char = '\u{25cc}';

/// Splits `text`, which has no control character, into one or more lines of at most `max_width` cells.
pub fn wrap_text(text: &str, max_width: usize) -> Vec<String> {
    let (span, mut symbols) = (Span::raw(text), Vec::new());
    for grapheme in span.styled_graphemes(Style::new()).map(|grapheme| grapheme.symbol) {
        match usize::from(grapheme.cell_width()) + count_missing_cells(grapheme) {
            width if width <= max_width && (width == 0 || grapheme.cell_width() > 0) => symbols.push((grapheme, width)),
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
            let mut marks = word[index..].iter().take(max_width).take_while(|(symbol, _)| symbol.cell_width() == 0);
            if line.is_empty() && marks.any(|(mark, _)| count_missing_cells(mark) > 0) {
                line.push(PLACEHOLDER_BASE);
                line_width += 1;
            }
            line.push_str(symbol);
            line_width += width;
        }
    }
    lines.push(line);
    lines
}

/// Counts the spacing marks, such as the Bengali U+09BE, which take a cell in a terminal but have no width for ratatui.
fn count_missing_cells(grapheme: &str) -> usize {
    let is_spacing_mark =
        |character| CodePointMapData::<GeneralCategory>::new().get(character) == GeneralCategory::SpacingMark;
    grapheme.matches(is_spacing_mark).filter(|mark| mark.cell_width() == 0).count()
}

/// Appends the missing cells to each grapheme of `text`. [`merge_padding`] must follow the rendering.
pub fn insert_padding(text: &str) -> String {
    let pad_grapheme = |grapheme: &str| grapheme.to_owned() + &PADDING.repeat(count_missing_cells(grapheme));
    Span::raw(text).styled_graphemes(Style::new()).map(|grapheme| pad_grapheme(grapheme.symbol)).collect()
}

/// Widens each grapheme over its padding, so that nothing is drawn over its marks.
pub fn merge_padding(buffer: &mut Buffer) {
    let mut cells = &mut buffer.content[..];
    while let Some((cell, following)) = cells.split_first_mut() {
        let missing_count = count_missing_cells(cell.symbol());
        if cell.symbol() == PADDING {
            // It must differ from a blank, so that a later frame erases the mark.
            cell.set_symbol(" ").modifier = Modifier::HIDDEN;
        } else if let Some(missing_width) = NonZeroU16::new(missing_count as u16)
            && let width = missing_width.saturating_add(cell.cell_width().max(1))
            && following.get(usize::from(width.get()) - 2).is_some_and(|last| last.symbol() == PADDING)
        {
            // The sequence first erases the cells, for a terminal that uses fewer.
            cell.set_symbol(&format!("\x1b[{width}X{}", cell.symbol())).diff_option =
                CellDiffOption::ForcedWidth(width);
            following[..usize::from(width.get()) - 1].iter_mut().for_each(|cell| cell.modifier = Modifier::HIDDEN);
        }
        cells = following;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blank_frame_erases_every_cell_of_a_padded_grapheme() {
        let mut buffer = Buffer::with_lines([insert_padding("বাং")]);
        merge_padding(&mut buffer);
        let blank = Buffer::empty(buffer.area);
        assert_eq!(Vec::from_iter(buffer.diff(&blank).into_iter().map(|(x, ..)| x)), [0, 1, 2]);
    }
}
