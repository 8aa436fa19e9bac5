//! Tells in one line where a Python thread is.

const INNERMOST_FRAMES: usize = 2;

/// The innermost frames of a thread in the output of `faulthandler`, and the innermost of the
/// script's own if that is not among them.
pub fn summary(dump: &str, thread: u64) -> String {
    let heading = format!("hread 0x{thread:016x}");
    let lines = dump.lines().skip_while(|it| !it.contains(&heading)).skip(1);
    let frames = lines.map_while(|line| {
        let (path, rest) = line.strip_prefix("  File \"")?.split_once("\", line ")?;
        Some((path, rest.split_once(" in ")?))
    });
    let (mut shown, mut has_own) = (Vec::new(), false);
    for (path, (line, function)) in frames {
        let is_own =
            !["/lib/python", "/lib64/python", "<frozen"].iter().any(|it| path.contains(it));
        if shown.len() < INNERMOST_FRAMES || is_own && !has_own {
            shown.push(format!("{function} ({}:{line})", path.rsplit('/').next().unwrap_or(path)));
        }
        has_own |= is_own;
    }
    shown.join(" < ")
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_hang_deep_in_a_library_still_names_the_line_of_the_script() {
        let dump = r#"Thread 0x00000000000000aa (most recent call first):
  File "/usr/lib/python3.11/threading.py", line 320 in wait

Thread 0x00000000000000bb [python] (most recent call first):
  File "/v/lib/python3.11/site-packages/torch/autograd/graph.py", line 8 in _engine_run_backward
  File "/v/lib/python3.11/site-packages/torch/autograd/__init__.py", line 3 in backward
  File "/v/lib/python3.11/site-packages/torch/_tensor.py", line 6 in backward
  File "/home/train.py", line 40 in step
  File "/home/train.py", line 50 in <module>
"#;
        assert_eq!(
            super::summary(dump, 0xbb),
            "_engine_run_backward (graph.py:8) < backward (__init__.py:3) < step (train.py:40)"
        );
    }
}
