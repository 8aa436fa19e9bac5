//! How an error reaches the user: what happened, why, and what to do.

use std::io;

use console::style;
use spareline_protocol::Refusal;

use crate::exit::Exit;

/// Prints the error, and returns the exit code that it calls for.
pub fn report(error: &anyhow::Error) -> Exit {
    // A closed pipe is not an error: in `spareline log | head`, the reader has all that it wants.
    let closed = |error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe;
    if error.chain().count() == 1 && error.downcast_ref().is_some_and(closed) {
        return Exit::Success;
    }
    eprintln!("{}", render(error));
    exit_for(error)
}

fn exit_for(error: &anyhow::Error) -> Exit {
    refusal(error).map_or(Exit::Failure, |refusal| refusal.kind.class().into())
}

fn refusal(error: &anyhow::Error) -> Option<&Refusal> {
    error.downcast_ref().or_else(|| error.chain().find_map(|link| link.downcast_ref()))
}

fn render(error: &anyhow::Error) -> String {
    // A refusal's text includes its hint, also inside the errors that wrap it. Move the hint to the
    // end.
    let mut hint = None;
    let mut lines = Vec::new();
    for link in error.chain() {
        let text = link.to_string();
        let (cause, its_hint) = text.split_once("\n\nhint: ").unzip();
        hint = hint.or(its_hint.map(str::to_owned));
        let cause = cause.unwrap_or(&text).trim_end();
        lines.push(if lines.is_empty() {
            format!("{} {cause}", style("error:").for_stderr().red().bold())
        } else {
            format!("  cause: {cause}")
        });
    }
    let label = style("hint:").for_stderr().cyan().bold();
    lines.extend(hint.map(|hint| format!("\n{label} {hint}")));
    lines.join("\n")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_exit_code_follows_from_the_kind_and_not_from_the_text() {
        let exit =
            |refusal: Refusal| exit_for(&anyhow::Error::new(refusal).context("wrapped")) as u8;
        let refusals = [Refusal::unavailable, Refusal::internal, Refusal::new, Refusal::halted];
        assert_eq!(refusals.map(|refusal| exit(refusal("cause", "hint"))), [1, 1, 2, 3]);
    }

    #[test]
    fn a_wrapped_refusal_is_bad_input_and_ends_with_its_hint() {
        let refusal = Refusal::new("min_groups is 9, but groups = 8", "lower min_groups");
        let error = anyhow::Error::new(refusal).context("this run could never start");
        assert_eq!(exit_for(&error), Exit::BadInput);
        insta::assert_snapshot!(console::strip_ansi_codes(&render(&error)), @r"
        error: this run could never start
          cause: min_groups is 9, but groups = 8

        hint: lower min_groups
        ");
    }
}
