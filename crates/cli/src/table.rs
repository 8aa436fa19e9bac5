//! Tables for the terminal.

/// The lines of a table whose columns are as wide as their longest cells.
pub fn lines<const N: usize>(
    head: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> Vec<String> {
    let table = Vec::from_iter([head.map(String::from)].into_iter().chain(rows));
    let widths: [_; N] =
        std::array::from_fn(|nth| table.iter().map(|it| it[nth].len()).max().unwrap_or(0));
    let line = |cells: &[String; N]| {
        let cells = cells.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        String::from_iter(cells).trim_end().to_owned()
    };
    table.iter().map(line).collect()
}
