"""Prints, in cargo-mutants' format, seven planted bugs that no test noticed at e478ea6."""

import difflib
import json
from pathlib import Path

CORE = "crates/coordinator/core/src/"
BUGS = {
    "an Expire that races with a pin or a rewind still removes the checkpoint": (
        CORE + "run_state/catalog.rs",
        "if self.may_expire(step, tier) {",
        "if true {",
    ),
    "the store is never told of a rewind": (
        CORE + "run_state/catalog.rs",
        "self.record = RecordState::Outdated;",
        "",
    ),
    "a vote does not wait for the sync of the sum before": (
        "crates/host/core/src/stored_sums/writer.rs",
        "_ if oldest.file.step.next() == view.round.step => longest,",
        "",
    ),
    "sums are retired up to the newest checkpoint": (
        CORE + "run_state/apply.rs",
        "it.step).nth(1)",
        "it.step).nth(0)",
    ),
    "the store's retention ignores the pin of an abandoned checkpoint": (
        CORE + "run_state/catalog.rs",
        "self.is_pinned && (tier == Tier::Store || !self.is_durable())",
        "self.is_pinned && (tier == Tier::Store && !self.is_abandoned || !self.is_durable())",
        CORE + "checkpointing/upload.rs",
        "is_in_use: it.is_pinned",
        "is_in_use: it.is_pinned && !it.is_abandoned",
    ),
    "a resize keeps deferred skips": (
        CORE + "run_state/plan_changes.rs",
        "self.reviews.deferred.clear();",
        "",
    ),
    "the sweep does not spare checkpoints that are only on the disks": (
        CORE + "checkpointing/upload.rs",
        "cluster.catalog.iter().map(|it| it.step).filter(",
        "cluster.catalog.in_tier(Tier::Store).map(|it| it.step).filter(",
    ),
}


def diff(file: str, old: str, new: str) -> str:
    text = Path(file).read_text()
    assert text.count(old) == 1, (file, old)
    before, after = text.splitlines(True), text.replace(old, new).splitlines(True)
    return "".join(difflib.unified_diff(before, after, file, file))


mutants = []
for name, edits in BUGS.items():
    diffs = [diff(*edits[at : at + 3]) for at in range(0, len(edits), 3)]
    mutants.append({"name": f"planted: {name}", "file": edits[0], "diff": "".join(diffs)})
print(json.dumps(mutants))
