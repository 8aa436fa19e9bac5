//! The names of the files of stored sums.

use spareline_protocol::{Chunk, Generation, Rank, Step, SumFile};

pub(super) fn file_name(SumFile { step, generation, rank, stripe }: SumFile) -> String {
    let (step, generation, rank) = (step.0, generation.0, rank.0);
    format!("step-{step}.generation-{generation}.r{rank}.{}-of-{}.sum", stripe.index, stripe.of)
}

pub(super) fn parse_name(name: &str) -> Option<SumFile> {
    let (step, rest) = name.strip_prefix("step-")?.split_once(".generation-")?;
    let (generation, rest) = rest.split_once(".r")?;
    let (rank, stripe) = rest.strip_suffix(".sum")?.split_once('.')?;
    let (index, of) = stripe.split_once("-of-")?;
    let file = SumFile {
        step: Step(step.parse().ok()?),
        generation: Generation(generation.parse().ok()?),
        rank: Rank(rank.parse().ok()?),
        stripe: Chunk { index: index.parse().ok()?, of: of.parse().ok()? },
    };
    (file.stripe.index < file.stripe.of && file_name(file) == name).then_some(file)
}
