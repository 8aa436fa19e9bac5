//! Reading a plan from a file's text, and changing one of its keys.

use spareline_protocol::Refusal;
use toml::{Table, Value};

use crate::Plan;

impl Plan {
    /// Parses and validates the text of a plan file.
    pub fn parse(text: &str) -> Result<Self, Refusal> {
        // Only an error from the text itself names the line.
        let Self { preset, .. } = toml::from_str(text).map_err(refuse)?;
        let plan = preset.plan().with(toml::from_str(text).map_err(refuse)?)?;
        plan.validate().map(|()| plan)
    }

    /// Applies a `KEY=VALUE` such as `cluster.step_s=2`. A word needs no quotes.
    pub fn set(&mut self, assignment: &str) -> Result<(), Refusal> {
        let Some((key, value)) = assignment.split_once('=').filter(|it| it.0.trim() != "preset")
        else {
            let hint =
                "write KEY=VALUE, such as cluster.step_s=2, and choose a preset with --preset";
            return Err(Refusal::new(format!("cannot set {assignment}"), hint));
        };
        let value = value.trim().parse().unwrap_or_else(|_| Value::from(value.trim()));
        *self = self.with(toml::from_str(&format!("{key} = {value}")).map_err(refuse)?)?;
        Ok(())
    }

    /// The plan as a file, with every key.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("a plan is made of plain tables")
    }

    fn with(&self, changes: Table) -> Result<Self, Refusal> {
        let mut table = Table::try_from(self).map_err(refuse)?;
        for (key, value) in changes {
            match (table.get_mut(&key), value) {
                (Some(Value::Table(old)), Value::Table(new)) => old.extend(new),
                (_, value) => _ = table.insert(key, value),
            }
        }
        table.try_into().map_err(refuse)
    }
}

fn refuse(error: impl ToString) -> Refusal {
    Refusal::new(error.to_string().trim_end(), "`spareline plan --print-plan` prints every key")
}
