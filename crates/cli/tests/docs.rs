//! The documents stay true: what they point to exists, and the commands that they show work.
//!
//! Commands that need a live run are run by `by_hand`, the demo by `drill`, and the PyTorch
//! ones by `python/tests`.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use clap::error::ErrorKind;
use pulldown_cmark::{Event, Parser, Tag, TagEnd};
use spareline_drill::Scenario;
use spareline_protocol::ConfigFile;
use walkdir::WalkDir;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
/// What git ignores, apart from hidden files.
const IGNORED: [&str; 3] = ["target", "runs", "__pycache__"];

#[derive(Default)]
struct Document {
    path: PathBuf,
    anchors: Vec<String>,
    links: Vec<String>,
    code_spans: Vec<String>,
    /// The lines of its code blocks.
    code_lines: Vec<String>,
    toml_blocks: Vec<String>,
}

impl Document {
    fn read(path: &Path) -> Self {
        let mut text = fs::read_to_string(path).unwrap();
        // Elsewhere, this may mean an experiment's own program.
        if path == Path::new(ROOT).join("README.md") {
            text = text.replace("cargo run --release -- ", "spareline ");
        }
        let mut document = Self { path: path.into(), ..Self::default() };
        let mut block = String::new();
        let tomls = text.split("```").filter_map(|block| block.strip_prefix("toml\n"));
        document.toml_blocks.extend(tomls.map(Into::into));
        for event in Parser::new(&text) {
            match event {
                Event::Start(Tag::Link { dest_url, .. } | Tag::Image { dest_url, .. }) => {
                    document.links.push(dest_url.to_string());
                }
                Event::Start(Tag::Heading { .. } | Tag::CodeBlock(_)) => block.clear(),
                Event::Text(text) => block += &text,
                Event::Code(code) => {
                    block += &code;
                    document.code_spans.push(code.to_string());
                }
                Event::End(TagEnd::Heading(_)) => document.anchors.push(anchor(&block)),
                Event::End(TagEnd::CodeBlock) => {
                    document.code_lines.extend(block.replace("\\\n", "").lines().map(Into::into));
                }
                _ => {}
            }
        }
        document
    }

    fn has_link_target(&self, link: &str) -> bool {
        let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
        let target =
            if file.is_empty() { self.path.clone() } else { self.path.with_file_name(file) };
        target.exists()
            && (anchor.is_empty() || Self::read(&target).anchors.iter().any(|it| it == anchor))
    }
}

/// As GitHub makes it from a heading.
fn anchor(heading: &str) -> String {
    let is_kept = |c: &char| c.is_alphanumeric() || matches!(c, '-' | '_');
    heading.to_lowercase().replace(' ', "-").chars().filter(is_kept).collect()
}

fn files(extensions: &[&str]) -> Vec<PathBuf> {
    let is_ours = |name: &str| !name.starts_with('.') && !IGNORED.contains(&name);
    let walk = WalkDir::new(ROOT).min_depth(1).sort_by_file_name().into_iter();
    let entries = walk.filter_entry(|entry| entry.file_name().to_str().is_some_and(is_ours));
    let paths = entries.map(|entry| entry.unwrap().into_path());
    paths.filter(|path| extensions.iter().any(|it| path.extension() == Some(it.as_ref()))).collect()
}

fn documents() -> Vec<Document> {
    files(&["md"]).iter().map(|path| Document::read(path)).collect()
}

/// The arguments, if this line of shell starts with our command.
fn arguments(line: &str) -> Option<Vec<String>> {
    let prefixes = ["spareline ", "target/release/spareline "];
    let line = line.trim().trim_start_matches("$ ");
    let rest = prefixes.iter().find_map(|prefix| line.strip_prefix(prefix))?;
    let is_operator = |word: &str| matches!(word, "|" | ">" | "&" | "&&");
    Some(shlex::Shlex::new(rest).take_while(|word| !is_operator(word)).collect())
}

fn parse(arguments: &[String]) -> Result<(), clap::Error> {
    let line = ["spareline"].into_iter().chain(arguments.iter().map(String::as_str));
    match spareline_cli::command().try_get_matches_from(line) {
        Err(error) if error.use_stderr() => Err(error),
        _ => Ok(()),
    }
}

#[track_caller]
fn assert_none(problems: &[String]) {
    assert!(problems.is_empty(), "\n{}\n", problems.join("\n").replace(&format!("{ROOT}/"), ""));
}

#[test]
fn every_link_resolves() {
    let mut broken = Vec::new();
    for document in documents() {
        for link in document.links.iter().filter(|link| !link.contains("://")) {
            if !document.has_link_target(link) {
                broken.push(format!("{}: {link}", document.path.display()));
            }
        }
    }
    assert_none(&broken);
}

#[test]
fn every_alert_points_to_a_section_of_the_runbook() {
    let (alerts, root) = (format!("{ROOT}/deploy/alerts.yml"), format!("{ROOT}/README.md"));
    let (alerts, root) = (fs::read_to_string(alerts).unwrap(), Document::read(root.as_ref()));
    for alert in alerts.split("- alert: ").skip(1) {
        let link = alert.lines().find_map(|line| line.trim().strip_prefix("runbook: "));
        assert!(link.is_some_and(|link| root.has_link_target(link)), "{alert}");
    }
}

#[test]
fn every_run_and_scenario_in_the_guides_is_sound() {
    let guides = documents().into_iter().filter(|it| it.path.starts_with(format!("{ROOT}/docs")));
    for block in guides.flat_map(|guide| guide.toml_blocks) {
        if block.contains("[model]") {
            Scenario::parse(&block, "example.toml").unwrap();
        } else if block.contains("[run]") {
            toml::from_str::<ConfigFile>(&block).unwrap().run.unwrap().validate().unwrap();
        }
    }
}

#[test]
fn every_path_in_documents_and_code_exists() {
    let folders =
        "benchmarks crates deploy docs examples experiments journal python scenarios testing";
    let is_ours = |path: &&str| {
        path.split_once('/').is_some_and(|(top, _)| folders.split(' ').any(|it| it == top))
    };
    let mut missing = Vec::new();
    for file in files(&["md", "py", "rs", "sh", "toml", "yaml", "yml"]) {
        let text = fs::read_to_string(&file).unwrap();
        let words = text.split(|c: char| !c.is_alphanumeric() && !"/._-*{$!".contains(c));
        let paths = words.map(|word| word.trim_end_matches('.')).filter(is_ours);
        let is_plain = |path: &&str| {
            !path.contains(['*', '{', '$']) && !path.split('/').any(|it| IGNORED.contains(&it))
        };
        for path in paths.filter(is_plain).filter(|path| !Path::new(ROOT).join(path).exists()) {
            missing.push(format!("{}: {path}", file.display()));
        }
    }
    assert_none(&missing);
}

#[test]
fn every_test_that_the_documents_name_exists() {
    let read = |file| fs::read_to_string(file).unwrap();
    let code: String = files(&["py", "rs"]).into_iter().map(read).collect();
    let is_sentence = |span: &String| {
        span.split('_').count() > 4 && span.chars().all(|c| c.is_ascii_lowercase() || c == '_')
    };
    let names = documents().into_iter().flat_map(|it| it.code_spans).filter(is_sentence);
    assert_none(&names.filter(|name| !code.contains(name)).collect::<Vec<_>>());
}

/// What hosts and coordinators share knows neither of them, and neither knows the other.
fn may_use(user: &str, used: &str) -> bool {
    let is_above_both = ["crates/python", "crates/cli", "crates/plan"].contains(&user)
        || user.starts_with("testing/");
    let sides = ["crates/host/", "crates/coordinator/"];
    is_above_both || sides.iter().all(|side| user.starts_with(side) || !used.starts_with(side))
}

#[test]
fn crates_depend_only_on_those_below_them_in_the_architecture() {
    let text = fs::read_to_string(format!("{ROOT}/docs/ARCHITECTURE.md")).unwrap();
    let table = text.lines().skip_while(|line| !line.starts_with("| Crate ")).skip(2);
    let order: Vec<_> = table.map_while(|row| row.split('`').nth(1)).collect();
    let manifest = |folder: &str| -> toml::Table {
        fs::read_to_string(format!("{ROOT}/{folder}/Cargo.toml")).unwrap().parse().unwrap()
    };
    let name = |folder: &&str| manifest(folder)["package"]["name"].as_str().unwrap().to_owned();
    let names: Vec<_> = order.iter().map(name).collect();
    let locked = fs::read_to_string(format!("{ROOT}/Cargo.lock")).unwrap();
    assert_eq!(names.len(), locked.matches("name = \"spareline-").count());
    for (row, folder) in order.iter().enumerate() {
        let manifest = manifest(folder);
        let dependencies = manifest["dependencies"].as_table().unwrap().keys();
        for ours in dependencies.filter(|it| it.starts_with("spareline-")) {
            let below = names[row..].iter().position(|name| name == ours);
            let used = order[row + below.unwrap_or_else(|| panic!("{folder} depends on {ours}"))];
            assert!(may_use(folder, used), "{folder} depends on {used}");
            assert_ne!(*folder, "testing/audit", "the audit shares no code with what it checks");
        }
    }
}

#[test]
fn every_command_in_the_documents_parses() {
    let mut wrong = Vec::new();
    for Document { path, code_lines, code_spans, .. } in documents() {
        let whole = code_lines.iter().filter_map(|line| parse(&arguments(line)?).err());
        // Prose may name a command without all that it needs, or with placeholders.
        let named = code_spans.iter().filter_map(|span| parse(&arguments(span)?).err());
        let named = named.filter(|error| {
            matches!(error.kind(), ErrorKind::UnknownArgument | ErrorKind::InvalidSubcommand)
        });
        wrong.extend(whole.chain(named).map(|error| format!("{}: {error}", path.display())));
    }
    assert_none(&wrong);
}

#[test]
fn every_help_has_examples_that_parse() {
    let (mut commands, mut wrong) = (vec![spareline_cli::command()], Vec::new());
    while let Some(command) = commands.pop() {
        let help = command.get_after_help().map(ToString::to_string).unwrap_or_default();
        assert!(help.contains("spareline "), "{command} has no example");
        for line in help.split("\\\n").map(str::trim_start).collect::<String>().lines() {
            // An explanation may follow, after a gap.
            let line = line.trim().split("  ").next().unwrap_or_default();
            let error = arguments(line).and_then(|arguments| parse(&arguments).err());
            wrong.extend(error.map(|error| format!("{line}: {error}")));
        }
        commands.extend(command.get_subcommands().cloned());
    }
    assert_none(&wrong);
}

/// Drills are left out, as their scenarios expect a speed.
#[test]
fn the_commands_that_need_nothing_else_run() {
    let is_self_contained = |arguments: &Vec<String>| {
        matches!(arguments[0].as_str(), "completions" | "credentials" | "plan")
            && !arguments.contains(&"--trace".into())
    };
    let lines = documents().into_iter().flat_map(|document| document.code_lines);
    let mut commands: Vec<_> =
        lines.filter_map(|line| arguments(&line)).filter(is_self_contained).collect();
    commands.sort();
    commands.dedup();
    assert!(!commands.is_empty());
    for arguments in commands {
        let dir = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink(format!("{ROOT}/scenarios"), dir.path().join("scenarios"))
            .unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_spareline"));
        let output = command.current_dir(&dir).args(&arguments).output().unwrap();
        let printed = [output.stderr, output.stdout].concat();
        assert!(output.status.success(), "{arguments:?}:\n{}", String::from_utf8_lossy(&printed));
    }
}
