//! No Rust files of one crate import each other in a circle.
//!
//! A file imports another if a `use` line or a path in its code names that file, or an item that is
//! defined there. Re-exports are followed to the definition. A parent and its child count like any
//! other two files, so a type that both need has a file of its own. Declaring a child with `mod` is
//! no import, nor is calling a method, so an `impl` may span several files. Test modules and the
//! arguments of macros are left out. Cargo itself forbids circles between crates.
//!
//! The leader's parts are held to the same rule as whole folders.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
};

use syn::{
    Attribute, Item, UseTree,
    visit::{self, Visit},
};
use walkdir::WalkDir;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
/// How many re-exports in a row are followed. Globs that import each other would never end.
const RE_EXPORTS_MAX: usize = 4;
/// The depth at which each file counts by itself.
const FILES: usize = usize::MAX;

/// A path from the root of the crate, such as `["leader", "sessions", "View"]`.
type ItemPath = Vec<String>;

#[derive(Default)]
struct Crate {
    /// For each file, its imports: the name that is bound, or `*`, and the path as it is written.
    imports: BTreeMap<ItemPath, Vec<(String, ItemPath)>>,
    /// The items that the files define.
    items: BTreeSet<ItemPath>,
}

impl Crate {
    fn read(&mut self, module: &[String], file: &Path, folder: &Path) {
        let source = syn::parse_file(&fs::read_to_string(file).unwrap()).unwrap();
        let mut imports = Vec::new();
        for item in &source.items {
            match item {
                Item::Use(it) if !is_test(&it.attrs) => flatten(&it.tree, Vec::new(), &mut imports),
                Item::Mod(it) if it.content.is_none() && !is_test(&it.attrs) => {
                    let name = it.ident.to_string();
                    let folder = folder.join(&name);
                    let flat = folder.with_extension("rs");
                    let file = if flat.exists() { flat } else { folder.join("mod.rs") };
                    self.read(&[module, &[name]].concat(), &file, &folder);
                }
                _ => {
                    self.items.extend(name_of(item).map(|name| [module, &[name]].concat()));
                    if !matches!(item, Item::Mod(_)) {
                        PathsInCode(&mut imports).visit_item(item);
                    }
                }
            }
        }
        self.imports.insert(module.to_vec(), imports);
    }

    /// The file that defines what `path` names, seen from `module`. `None` for another crate's.
    fn resolve(&self, module: &[String], path: &[String], depth: usize) -> Option<ItemPath> {
        let Some((first, rest)) = path.split_first() else { return Some(module.to_vec()) };
        let child = [module, std::slice::from_ref(first)].concat();
        match first.as_str() {
            _ if depth > RE_EXPORTS_MAX => None,
            "crate" => self.resolve(&[], rest, depth),
            "self" => self.resolve(module, rest, depth),
            "super" => self.resolve(module.split_last()?.1, rest, depth),
            _ if self.imports.contains_key(&child) => self.resolve(&child, rest, depth),
            _ if self.items.contains(&child) => Some(module.to_vec()),
            _ => self.imports[module].iter().find_map(|(name, source)| {
                let tail = if name == first { rest } else { (name == "*").then_some(path)? };
                // A glob from another crate must not be searched for its own first segment.
                let is_circular = name == "*" && source.first() == Some(first);
                let path = (!is_circular).then(|| [source, tail].concat())?;
                self.resolve(module, &path, depth + 1)
            }),
        }
    }

    /// Each import that is part of a circle, as text. Modules count as one if their paths begin with the
    /// same `depth` names.
    fn circular_imports(&self, depth: usize) -> Vec<String> {
        let unit = |module: &ItemPath| ItemPath::from_iter(module.iter().take(depth).cloned());
        let mut edges = BTreeMap::<_, BTreeSet<_>>::new();
        for (module, imports) in &self.imports {
            for (_, path) in imports {
                let target = self.resolve(module, path, 0).map(|it| unit(&it));
                if let Some(target) = target.filter(|it| *it != unit(module)) {
                    edges.entry((unit(module), target)).or_default().extend(path.last());
                }
            }
        }
        let reaches = |from: &ItemPath, to: &ItemPath| {
            let (mut seen, mut stack) = (BTreeSet::new(), vec![from]);
            while let Some(module) = stack.pop() {
                let next = edges.keys().filter(|(source, _)| source == module).map(|(_, it)| it);
                stack.extend(next.filter(|&it| seen.insert(it)));
            }
            seen.contains(to)
        };
        let circular = edges.iter().filter(|((from, to), _)| reaches(to, from));
        let show = |path: &ItemPath| [&["crate".into()], &path[..]].concat().join("::");
        circular
            .map(|((from, to), names)| format!("{} -> {} {names:?}", show(from), show(to)))
            .collect()
    }
}

/// Collects paths such as `super::Fault`, as imports that bind no name.
struct PathsInCode<'a>(&'a mut Vec<(String, ItemPath)>);

impl Visit<'_> for PathsInCode<'_> {
    fn visit_path(&mut self, path: &syn::Path) {
        if path.segments.len() > 1 {
            let segments = path.segments.iter().map(|it| it.ident.to_string());
            self.0.push((String::new(), segments.collect()));
        }
        visit::visit_path(self, path);
    }
}

fn is_test(attributes: &[Attribute]) -> bool {
    let mut lists = attributes.iter().filter_map(|it| it.meta.require_list().ok());
    lists.any(|list| list.path.is_ident("cfg") && list.tokens.to_string() == "test")
}

fn name_of(item: &Item) -> Option<String> {
    let ident = match item {
        Item::Const(it) => &it.ident,
        Item::Enum(it) => &it.ident,
        Item::Fn(it) => &it.sig.ident,
        Item::Mod(it) => &it.ident,
        Item::Static(it) => &it.ident,
        Item::Struct(it) => &it.ident,
        Item::Trait(it) => &it.ident,
        Item::Type(it) => &it.ident,
        _ => return None,
    };
    Some(ident.to_string())
}

fn flatten(tree: &UseTree, mut path: ItemPath, out: &mut Vec<(String, ItemPath)>) {
    let (last, name) = match tree {
        UseTree::Path(it) => {
            path.push(it.ident.to_string());
            return flatten(&it.tree, path, out);
        }
        UseTree::Group(it) => return it.items.iter().for_each(|it| flatten(it, path.clone(), out)),
        UseTree::Glob(_) => return out.push(("*".into(), path)),
        UseTree::Name(it) => (&it.ident, &it.ident),
        UseTree::Rename(it) => (&it.ident, &it.rename),
    };
    path.push(last.to_string());
    out.push((name.to_string(), path));
}

fn circles_in(root_file: &Path, depth: usize) -> Vec<String> {
    let mut files = Crate::default();
    files.read(&[], root_file, root_file.parent().unwrap());
    files.circular_imports(depth)
}

#[test]
fn no_files_import_each_other_in_a_circle() {
    let folders = ["crates", "testing"].map(|name| Path::new(ROOT).join(name));
    let files = folders.into_iter().flat_map(WalkDir::new).map(|it| it.unwrap().into_path());
    let mut by_crate = BTreeMap::<PathBuf, Vec<String>>::new();
    for root in files.filter(|it| it.ends_with("src/lib.rs") || it.ends_with("src/main.rs")) {
        let name = root.strip_prefix(ROOT).unwrap().ancestors().nth(2).unwrap();
        by_crate.entry(name.into()).or_default().extend(circles_in(&root, FILES));
    }
    assert!(!by_crate.is_empty());
    by_crate.retain(|_, circles| !circles.is_empty());
    assert!(by_crate.is_empty(), "move what these files share to a file of its own: {by_crate:#?}");
}

/// This also keeps a part from naming `Leader`, whose private fields Rust would let it see.
#[test]
fn no_parts_of_the_leader_import_each_other_in_a_circle() {
    let mut circles = circles_in(&Path::new(ROOT).join("crates/coordinator/core/src/lib.rs"), 2);
    circles.retain(|it| it.starts_with("crate::leader"));
    assert!(circles.is_empty(), "a part may use only those below it: {circles:#?}");
}

#[test]
fn a_circle_of_folders_is_found() {
    let folder = tempfile::tempdir().unwrap();
    fs::create_dir(folder.path().join("a")).unwrap();
    let write = |name, text| fs::write(folder.path().join(name), text).unwrap();
    write("lib.rs", "mod a; mod b;");
    write("a/mod.rs", "pub mod high; pub mod low;");
    write("a/high.rs", "use crate::b::B;");
    write("a/low.rs", "pub struct Low;");
    write("b.rs", "use crate::a::low::Low; pub struct B;");
    let count = |depth| circles_in(&folder.path().join("lib.rs"), depth).len();
    assert_eq!([FILES, 1].map(count), [0, 2]);
}

#[test]
fn a_circle_through_a_re_export_is_found() {
    let folder = tempfile::tempdir().unwrap();
    let write = |name, text| fs::write(folder.path().join(name), text).unwrap();
    write("lib.rs", "mod a; mod b; pub use a::*; pub use b::B;");
    write("a.rs", "use crate::B; pub struct A;");
    write("b.rs", "use std::fmt; pub struct B;");
    assert_eq!(circles_in(&folder.path().join("lib.rs"), FILES), [""; 0]);
    write("b.rs", "use super::A; pub struct B;");
    assert_eq!(circles_in(&folder.path().join("lib.rs"), FILES).len(), 2);
}
