"""The record of a worker's tries at a generation, so that none is thrown away in silence."""

import logging
from collections.abc import Callable
from typing import Self

from cachetools import TTLCache

from rollbook.core.errors import ApiError
from rollbook.engines.servers.engine_http import Unreached
from rollbook.wire.engine_failures import Aborted, Setback

log = logging.getLogger(__name__)

_QUIET_S = 10
"""A weight update aborts thousands of calls at once, so a server's outcome is logged once in this long."""
_WHY_NOT = {
    "grammar": "the engine cannot take up a grammar part way through an aborted reply",
    "media": "the server took no images with an aborted reply's tokens. Give vLLM --enable-scale-out",
    "sampling": "a setting is unknown, or like `repetition_penalty` depends on where an aborted reply began",
    "template": "the stop strings of SGLang's own chat template are not known. Give it a .jinja file",
    "no_parser": "the server parses no continued reply. Give vLLM --enable-scale-out, or use token-in mode",
    "unsupported": "the server gave no tokens to go on from, or did not take them back",
}
_WHY_UNSAVED = _WHY_NOT | {
    "no_abort": "it aborts no single request. Give vLLM --enable-scale-out, or rollbook SGLang's admin key",
    "no_stream": "no part of its stream has come. Have the server's gateway pass streams on at once",
    "media": "it has images",
}
UNRECORDED = (
    "It lacks something that `record` names. A mask needs a `top_k`. vLLM needs --enable-scale-out, and for "
    "masks also --return-sampling-mask and --logprobs-mode processed_logprobs."
)


class Tally:
    """Of all calls."""

    def __init__(self) -> None:
        self.count: Callable[[str], None] = lambda outcome: None
        self.count_abort: Callable[[str], None] = lambda outcome: None
        self.count_saving: Callable[[str], None] = lambda outcome: None
        self.count_unrecorded: Callable[[], None] = lambda: None
        self._logged: TTLCache[tuple[str, str], bool] = TTLCache(1024, _QUIET_S)
        self._unsaved: TTLCache[str, bool] = TTLCache(len(_WHY_UNSAVED) + 1, 60 * _QUIET_S)

    def failed(self, server: str, rollout: str, outcome: str, what: object) -> None:
        self.count(outcome)
        self._log(server, rollout, outcome, what)

    def restarted(self, server: str, rollout: str, why: str) -> None:
        self.count_abort(why)
        self._log(server, rollout, f"a restart ({why})", _WHY_NOT[why])

    def unsaved(self, server: str, why: str) -> None:
        self.count_saving(why)
        if why not in self._unsaved:
            self._unsaved[why] = True
            log.warning("A long reply at model server %r is not being saved: %s", server, _WHY_UNSAVED[why])

    def unrecorded(self, rollout: str) -> None:
        self.count_unrecorded()
        if "unrecorded" not in self._unsaved:
            self._unsaved["unrecorded"] = True
            log.warning("A reply of rollout %s will not be trained on. %s", rollout, UNRECORDED)

    def _log(self, server: str, rollout: str, outcome: str, what: object) -> None:
        if (server, outcome) not in self._logged:
            self._logged[server, outcome] = True
            log.warning(
                "A try of rollout %s at model server %r ended as %s: %s", rollout, server, outcome, what
            )


class RetryLog:
    """Of one call."""

    def __init__(self, tally: Tally, rollout: str, tokens: Callable[[], int]) -> None:
        """The reply goes on from so many `tokens`, whatever becomes of a try."""
        self._tally, self._rollout, self._tokens = tally, rollout, tokens
        self.restarts = 0
        """How many of them may have lost tokens."""

    def restart(self, server: str, why: str) -> None:
        """An aborted reply's tokens are thrown away."""
        self.restarts += 1
        self._tally.restarted(server, self._rollout, why)

    def at(self, server: str) -> Self:
        """Goes around a try."""
        self._server = server
        return self

    def __enter__(self) -> None:
        pass

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        if error is None:
            self._tally.count("reply")
        elif isinstance(error, Unreached):
            self._tally.count("unreached")
        elif isinstance(error, Setback):
            if error.loses_tokens and not self._tokens():
                if isinstance(error, Aborted):
                    self.restart(self._server, "unsupported")
                else:
                    self.restarts += 1
            self._tally.failed(self._server, self._rollout, error.outcome, error)
        elif isinstance(error, ApiError) and error.status < 500:
            self._tally.count(error.code)
        elif isinstance(error, ApiError):
            self._tally.failed(self._server, self._rollout, error.code, error.message)
