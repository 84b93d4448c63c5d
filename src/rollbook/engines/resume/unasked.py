"""Writing into a request what a chat endpoint does to it unasked, so that each later piece has that too."""

from rollbook.engines.forms.partial import ADDED_PENALTIES, CannotContinue, counts_tokens
from rollbook.engines.resume import sglang_parsers, split_chat
from rollbook.engines.servers.questions import Server
from rollbook.engines.servers.setup import Setup
from rollbook.wire.parsing.fields import Json

_OF_THE_TEXT = ("skip_special_tokens", "spaces_between_special_tokens")
"""In which stop strings are looked for."""
_LIMITS = ("max_completion_tokens", "min_tokens")


async def by_vllms_parser(server: Server, request: Json) -> Json | None:
    """Returns the request as that server settles it, or None if it does not say."""
    asked = {key: value for key, value in request.items() if value is not None and key not in _LIMITS}
    settled = await split_chat.settled(server, asked | {"max_tokens": 1}, [0])
    if not settled or "token_ids" not in settled:
        return None
    request |= {key: value for key, value in settled["sampling_params"].items() if key in _OF_THE_TEXT}
    return settled


async def by_vllms_penalties(server: Server, setup: Setup, request: Json) -> None:
    """The server's own count as the request's, so that they too are made up for."""
    if (defaults := await setup.vllms_penalties(server, request.get("model"))) is not None:
        request |= {key: value for key, value in defaults.items() if request.get(key) is None}
    needed = [*ADDED_PENALTIES, *["repetition_penalty"] * counts_tokens(request)]
    if any(request.get(key) is None for key in needed):
        raise CannotContinue("sampling")


async def by_sglangs_options(server: Server, setup: Setup, request: Json) -> Json | None:
    """Returns those options. Raises `CannotContinue`."""
    if (options := await setup.sglangs_options(server)) is None:
        return None
    # It would begin each piece inside the thought, with a new budget that no route shows.
    if options.get("enable_strict_thinking"):
        raise CannotContinue("grammar")
    if "input_ids" not in request:  # Otherwise the first piece had no stops but its own.
        if (stops := await setup.sglangs_stops(server, request)) is None:
            raise CannotContinue("template")
        request |= {"stop": stops} if stops else {}
    if sglang_parsers.shows_special(options):
        request["skip_special_tokens"] = False
    return options
