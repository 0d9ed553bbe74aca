//! Checks the imports of the relay's modules, without their tests.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

/// The path of a module or an item, without `crate`.
type ItemPath = Vec<String>;

/// Returns the code of each module under `directory`, without comments and tests.
fn read_modules(directory: &Path, parent: &[String]) -> BTreeMap<ItemPath, String> {
    let mut modules = BTreeMap::new();
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        let name = path.file_stem().unwrap().to_str().unwrap().to_owned();
        if name.ends_with("tests") || name.starts_with("test_") {
            continue;
        }
        let module = if name == "mod" || name == "lib" { parent.to_vec() } else { [parent, &[name]].concat() };
        if path.is_dir() {
            modules.extend(read_modules(&path, &module));
        } else {
            let source = fs::read_to_string(&path).unwrap();
            let lines = source.lines().take_while(|&line| line != "mod tests {");
            modules.insert(module, Vec::from_iter(lines.filter_map(|line| line.split("//").next())).join("\n"));
        }
    }
    modules
}

/// Returns each path with several segments in `code`, with the braces of `use` declarations expanded.
fn list_paths(code: &str) -> Vec<ItemPath> {
    let (mut paths, mut prefixes, mut current) = (Vec::new(), vec![String::new()], String::new());
    for character in code.chars() {
        if character.is_alphanumeric() || "_:".contains(character) {
            current.push(character);
            continue;
        }
        let path = prefixes.last().unwrap().clone() + &current;
        if character == '{' && current.ends_with("::") {
            prefixes.push(path);
        } else {
            paths.extend((!current.is_empty() && path.contains("::")).then_some(path));
            prefixes.truncate((prefixes.len() - usize::from(character == '}')).max(1));
        }
        current.clear();
    }
    paths.iter().map(|path| path.split("::").map(str::to_owned).collect()).collect()
}

/// Maps each module to the siblings from which it or one of its descendants imports.
fn find_sibling_imports(modules: &BTreeMap<ItemPath, String>) -> BTreeMap<ItemPath, BTreeSet<ItemPath>> {
    let mut imports = Vec::new();
    for (module, code) in modules {
        for path in list_paths(code) {
            let depth = path.iter().take_while(|&segment| segment == "super").count();
            let target = match path[0].as_str() {
                "crate" => path[1..].to_vec(),
                "self" => [module, &path[1..]].concat(),
                "super" => [&module[..module.len() - depth], &path[depth..]].concat(),
                _ if modules.contains_key(&[module, &path[..1]].concat()) => [&module[..], &path].concat(),
                _ => continue,
            };
            imports.push((module, target));
        }
    }
    // An item that a module has imported can be imported from that module.
    let aliases =
        BTreeMap::from_iter(imports.iter().map(|(module, item)| ([module, &item[item.len() - 1..]].concat(), item)));
    let mut siblings = BTreeMap::<_, BTreeSet<_>>::new();
    for (module, item) in &imports {
        let mut item = item;
        while let Some(&origin) = aliases.get(item).filter(|&&origin| origin != item && !modules.contains_key(item)) {
            item = origin;
        }
        let depth = module.iter().zip(item).take_while(|(left, right)| left == right).count();
        if let Some((importer, sibling)) = module.get(..=depth).zip(item.get(..=depth))
            && modules.contains_key(sibling)
        {
            siblings.entry(importer.to_vec()).or_default().insert(sibling.to_vec());
        }
    }
    siblings
}

/// Returns the imports that are part of a cycle or lie between two cycles.
fn find_cycles(mut imports: BTreeMap<ItemPath, BTreeSet<ItemPath>>) -> Vec<String> {
    loop {
        let (previous, imported) = (imports.clone(), BTreeSet::from_iter(imports.values().flatten().cloned()));
        imports.values_mut().for_each(|siblings| siblings.retain(|sibling| previous.contains_key(sibling)));
        imports.retain(|module, siblings| imported.contains(module) && !siblings.is_empty());
        if imports == previous {
            return imports.iter().map(|(module, siblings)| format!("{module:?} imports {siblings:?}")).collect();
        }
    }
}

fn read_relay_modules() -> BTreeMap<ItemPath, String> {
    read_modules(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src"), &[])
}

#[test]
fn only_a_module_and_its_descendants_import_each_other() {
    let cycles = find_cycles(find_sibling_imports(&read_relay_modules()));
    assert!(cycles.is_empty(), "{cycles:#?}");
}

#[test]
fn no_role_imports_another() {
    let roles = Vec::from_iter(
        find_sibling_imports(&read_relay_modules())
            .into_iter()
            .filter(|(module, _)| module.len() == 2 && module[0] == "roles"),
    );
    assert!(!roles.is_empty());
    for (role, siblings) in roles {
        assert!(siblings.iter().all(|sibling| sibling[1] == "shared"), "{role:?} imports {siblings:?}");
    }
}

#[test]
fn only_the_router_changes_the_state_of_the_peers() {
    for (module, _) in read_relay_modules().iter().filter(|(_, code)| code.contains(".get_writable(")) {
        assert_eq!(module[0], "relay", "{module:?} calls get_writable");
    }
}

#[test]
fn cycle_through_a_nested_import_and_a_reexport_is_found() {
    for (last_module_code, expected_count) in [("use crate::First;", 2), ("use crate::ParentItem;", 0)] {
        let sources: [(&[&str], _); 4] = [
            (&[], "pub use first::First;"),
            (&["first"], ""),
            (&["first", "child"], "use crate::{Other, second::{Second, Third}};"),
            (&["second"], last_module_code),
        ];
        let modules = sources.map(|(path, code)| (path.iter().map(ToString::to_string).collect(), code.to_owned()));
        assert_eq!(find_cycles(find_sibling_imports(&modules.into())).len(), expected_count);
    }
}
