//! The names under which received files are saved.

/// Leaves room for a counter within the 255 bytes of common file systems.
pub const MAX_FILE_NAME_BYTES: usize = 200;
const MAX_EXTENSION_BYTES: usize = 16;
const DEFAULT_FILE_NAME: &str = "attachment";

/// Returns the last component of `name`, as one that FAT and Unix file systems take, that is not hidden, does not look like
/// an option, and does not change a terminal's state or the direction of its text.
pub fn sanitize_file_name(name: &str) -> String {
    let component = name.rsplit(['/', '\\']).find(|component| !component.is_empty()).unwrap_or_default();
    let is_unsafe = |character: char| {
        character.is_control()
            || matches!(character, '<' | '>' | ':' | '"' | '|' | '?' | '*')
            || matches!(character, '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
    };
    let replaced = component.replace(is_unsafe, "_");
    let (stem, extension) = split_extension(trim_file_name(&replaced));
    let shortened = [&stem[..stem.floor_char_boundary(MAX_FILE_NAME_BYTES - extension.len())], extension].concat();
    Some(trim_file_name(&shortened)).filter(|name| !name.is_empty()).unwrap_or(DEFAULT_FILE_NAME).into()
}

/// Returns `name`, and then `name` with the counters from 1 before its extension.
pub fn list_numbered_names(name: &str) -> impl Iterator<Item = String> {
    let (stem, extension) = split_extension(name);
    std::iter::once(name.into()).chain((1_u64..).map(move |counter| format!("{stem} ({counter}){extension}")))
}

fn trim_file_name(name: &str) -> &str {
    let is_padding = |character: char| character == '.' || character.is_whitespace();
    name.trim_start_matches(|character| character == '-' || is_padding(character)).trim_end_matches(is_padding)
}

/// The extension includes its dot.
fn split_extension(name: &str) -> (&str, &str) {
    name.split_at(name.rfind('.').filter(|&index| name.len() - index <= MAX_EXTENSION_BYTES).unwrap_or(name.len()))
}

#[cfg(test)]
mod tests {
    use std::path::{Component, Path};

    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn ordinary_names_stay_and_hostile_ones_become_harmless() {
        for (name, expected) in [
            ("Été 2024 🦭 (copy).tar.gz", "Été 2024 🦭 (copy).tar.gz"),
            ("/etc/passwd", "passwd"),
            (r"..\..\boot.ini", "boot.ini"),
            ("..", "attachment"),
            ("", "attachment"),
            (".bashrc", "bashrc"),
            ("--force", "force"),
            ("a\0b\x1b[2J\n.txt", "a_b_[2J_.txt"),
            ("photo\u{202e}gpj.exe", "photo_gpj.exe"),
        ] {
            assert_eq!(sanitize_file_name(name), expected);
        }
        assert_eq!(sanitize_file_name(&format!("{}.jpeg", "é".repeat(500))), format!("{}.jpeg", "é".repeat(97)));
        assert_eq!(Vec::from_iter(list_numbered_names("a.b.jpg").take(3)), ["a.b.jpg", "a.b (1).jpg", "a.b (2).jpg"]);
    }

    #[test]
    fn every_result_is_one_visible_component_and_stays_the_same() {
        let rng = &mut StdRng::seed_from_u64(1);
        let pieces = ["/", "\\", ".", "..", " ", "-", "\0", "a", "🦭", "\u{202e}", "\u{3000}", &"x".repeat(99)];
        for _ in 0..5000 {
            let name = String::from_iter((0..rng.random_range(0..12)).map(|_| *pieces.choose(rng).unwrap()));
            let result = sanitize_file_name(&name);
            assert!(Path::new(&result).components().eq([Component::Normal(result.as_ref())]), "{name:?}");
            assert!(!result.starts_with(['.', '-']) && result.len() <= MAX_FILE_NAME_BYTES, "{name:?}");
            assert_eq!(sanitize_file_name(&result), result);
        }
    }
}
