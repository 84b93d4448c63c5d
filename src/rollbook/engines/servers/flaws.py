"""What keeps one model server from giving right samples."""

from rollbook.engines.servers import questions
from rollbook.engines.servers.questions import Server
from rollbook.wire.parsing.fields import Json

_ABOUT_TOKENS: list[tuple[bytes, Json]] = [(b"/tokenize", {"prompt": "a"}), (b"/detokenize", {"tokens": [0]})]
_NO_ROUTE = (403, 404, 405, 501)


async def flaw_of(server: Server, *, token_in: bool) -> str | None:
    """It follows the server's name in a sentence."""
    listed_model = questions.find_listed_model(await questions.look_up(server, b"/models"), None)
    if not listed_model or not str(listed_model.get("owned_by")).startswith(("vllm", "sglang")):
        return None
    for path, body in () if token_in else _ABOUT_TOKENS:
        if (await questions.ask(server, path, body | {"model": listed_model.get("id")}, root=True))[
            0
        ] in _NO_ROUTE:
            return (
                "does not serve /tokenize and /detokenize, so a tool's result could become a control token. "
                "Let those paths through its gateway, or set `tokenizer`."
            )
    if listed_model["owned_by"] != "sglang":
        return None
    status, options = await questions.ask(server, b"/server_info", root=True)
    if status in _NO_ROUTE and not token_in:
        return (
            "does not serve /server_info, so a reply could lose its template's stop strings. "
            "Let that path through its gateway, or set `tokenizer`."
        )
    match questions.parsed(status, options):
        case {"frontend": "rust"}:
            return (
                "is SGLang's Rust server, which gives no token ids in chat mode and ignores the cache salt. "
                "Unset SGLANG_RUST_SERVER."
            )
        case {"allow_auto_truncate": True}:
            return (
                "cuts the end off a prompt that nearly fills its context, and the model answers the rest. "
                "Start it without --allow-auto-truncate."
            )
    return None
