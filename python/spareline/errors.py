"""The ways in which the library ends a script: errors, and exits that are not failures."""

import logging
import os
from enum import Enum

from spareline._native import BadInputError
from spareline.process import launcher

#: Ends the hint of a refusal that a command meets if it takes `--from-store` for a fresh start.
OR_WEIGHTS_ONLY = "or, to take only the weights, add --weights-only and begin in a new folder"
#: Ends the hint of a refusal that a stream meets if its data has been edited in place.
OR_A_PHASE = (
    "to change the data or its mixture, leave it as it was and add a phase for a later step, with "
    "Stream({0: build, N: other}), or with data_phases under torchtitan"
)


class ExitReason(Enum):
    """Why a host leaves its loop without a finished model."""

    #: The run was stopped before it had finished, by Ctrl-C or `spareline stop`. It can be resumed.
    STOPPED_EARLY = "the run was stopped before its last step"
    #: This host was a spare or still catching up when the run ended, or its state lost a vote.
    NO_FINAL_WEIGHTS = "the run has ended, and this host does not have the final weights"
    #: This host handed over its slot, as on SIGTERM. The run goes on without it.
    RELEASED = "this host has left the run, which goes on without it"
    #: A trainer has finished, and another group runs the rest of the script and saves the model.
    NOT_MAIN_GROUP = "training has finished, and another group saves the model"


class RunExit(SystemExit):
    """Leaves the script with status 0, so that the code after the loop does not run.

    That code may assume that training has finished and that the model has the final weights.
    Catch this exception, or use `finally`, to clean up on the hosts where that is not true.
    """

    def __init__(self, reason: ExitReason) -> None:
        super().__init__(0)
        self.reason = reason

    def __str__(self) -> str:
        return self.reason.value


class RestartRequired(SystemExit):
    """Leaves the script with status 75, which asks its launcher to start it again.

    Nothing is wrong with the script or the machine.
    """

    def __init__(self, reason: str) -> None:
        super().__init__(os.EX_TEMPFAIL)
        self.reason = reason
        self._log()

    def __str__(self) -> str:
        return self.reason

    def _log(self) -> None:
        # Python prints nothing for a SystemExit.
        logging.getLogger(__name__).warning("this process must start over: %s", self.reason)
        launcher.report({"restart": self.reason})


class GroupBroken(RestartRequired):
    """A collective failed, because a rank of this host's group was lost or left out of the step.

    `Run.train` catches this and goes on. Anywhere else it restarts the process.
    """

    def _log(self) -> None:
        """The first failure of each connection is logged where it is found."""


def refusal(cause: str, hint: str, *, halts_run: bool = False) -> BadInputError:
    """An error that names a mistake in the script and its remedy, as the command's errors do.

    It ends only this host, unless `halts_run` is set. That is for a mistake that the script has
    made during training, and that no faulty machine can explain.
    """
    error = BadInputError(f"{cause}\n\nhint: {hint}")
    if halts_run:
        launcher.halt_run(error)
    return error
