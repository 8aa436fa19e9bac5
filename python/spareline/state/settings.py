"""The script's settings, which can change when a run resumes.

The log has every version of them. The state records the version that it follows, and takes on the
next one at the first update that it applies to. So a replay across a change repeats that change.
The passes of that step only borrow the new values, because they may be thrown away.
"""

import json
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from spareline.errors import refusal

Facts = list[tuple[str, str]]

#: Begins the names of the settings that a run of an earlier release may lack.
OPTIONAL = "the further arguments of "
#: The setting that has the latest of a stream's `mixtures`.
MIXTURE = OPTIONAL + "the data's mixture"
_INITIAL = "the initial values of the state"


@dataclass(frozen=True)
class Settings:
    #: Counts the changes since the run began.
    version: int
    #: Each setting as text, by the name that a refusal uses.
    named: dict[str, str]
    #: The values that the script gave the hyperparameters, the schedulers and the rest of `state`.
    initial: dict[str, Any]

    @property
    def clip_norm(self) -> float | None:
        text = self.named.get("clip_norm", "None")
        return None if text == "None" else float(text)

    def with_only(self, optional: Sequence[str]) -> "Settings":
        named = {k: v for k, v in self.named.items() if k in optional or not k.startswith(OPTIONAL)}
        return Settings(self.version, named, self.initial)

    def encode(self) -> Facts:
        return [*self.named.items(), (_INITIAL, json.dumps(self.initial))]

    @classmethod
    def decode(cls, version: int, values: Sequence[tuple[str, str]]) -> "Settings":
        named = dict(values)
        return cls(version, named, json.loads(named.pop(_INITIAL, "{}")))


class SettingsHistory:
    """The versions that the log has, and after them this script's own."""

    def __init__(self, own: Settings, earlier: Sequence[tuple[int, Facts]] = ()) -> None:
        self._last_steps = [last_step for last_step, _ in earlier]
        versions = [*(values for _, values in earlier), own.encode()]
        self.versions = [Settings.decode(*each) for each in enumerate(versions)]

    def check_matches(self, installed: Settings) -> None:
        """Refuses a state that claims to have this script's settings, and has others."""
        own = self.versions[-1]
        for name in [*own.named, *installed.named] if installed.version == own.version else []:
            if own.named.get(name) != installed.named.get(name):
                raise refusal(
                    f"`{name}` is {own.named.get(name, 'missing')} in this script, "
                    f"but {installed.named.get(name, 'missing')} in the run",
                    "set it as it was; or, to change it from the next step on, stop the run and "
                    "resume it with --new-settings",
                )

    def of_step(self, log_step: int) -> Settings:
        return self.versions[sum(last_step < log_step for last_step in self._last_steps)]
