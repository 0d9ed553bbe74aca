//! Ties the recipes of docs/client.md to the tests that run them.

/// Checks that the docs have the body of the function `name` in `source`, up to its final `Ok`, as a block of code.
#[track_caller]
pub fn check_recipe(source: &str, name: &str) {
    let (_, function) = source.split_once(&format!("fn {name}(")).unwrap();
    let lines = function.split_once(" {\n").unwrap().1.lines().map(str::trim);
    let recipe = String::from_iter(lines.take_while(|line| !line.starts_with("Ok(")).flat_map(|line| [line, "\n"]));
    let docs = include_str!("../../../../docs/client.md");
    assert!(docs.contains(&format!("```rust\n{recipe}```")), "docs/client.md lacks this recipe:\n{recipe}");
}
