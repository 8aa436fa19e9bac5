//! The findings of an audit: as JSON, as text for a terminal, and as a page.

mod charts;
mod findings;
mod format;
mod html;
mod text;

use std::{fs, path::Path};

pub use self::findings::Report;
use crate::error::Error;

impl Report {
    /// Writes `report.json` and `report.html` into `dir`.
    pub fn save(&self, dir: &Path) -> Result<(), Error> {
        for (name, text) in [("report.json", self.to_json()), ("report.html", self.to_html())] {
            let path = dir.join(name);
            fs::write(&path, text).map_err(|source| Error::Write { path, source })?;
        }
        Ok(())
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("a report is plain data") + "\n"
    }

    /// A page that needs no other file, no script and no network.
    pub fn to_html(&self) -> String {
        html::Page(self).to_string()
    }
}
