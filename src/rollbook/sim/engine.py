"""The model. It gives equal requests different replies, unless the seed makes some of them equal."""

import struct
from collections.abc import Sequence

from msgspec import msgpack
from msgspec.structs import replace

from rollbook.core.basis import Basis, Prefix, decode_basis
from rollbook.core.errors import ApiError
from rollbook.core.lineage import HistoryDigest
from rollbook.core.worker.samples import TOKEN_BYTES, Delta
from rollbook.sim.history import Exchange, Generated, Prompt
from rollbook.sim.world import World, digest

_VERSION = b"\x03"
_SIZES = struct.Struct("<HHB")


def generate(world: World, exchange: Exchange, call: str, basis: bytes | None) -> Generated:
    """Its row has only the tokens that the call named by `basis` lacks, as a real one does."""
    prompt, calls, name = exchange.prompt, world.history.calls, call.encode()
    equal = "equal_replies" in world.habits and prompt.digest[0] % 2
    chain = digest(prompt.digest, b"" if equal else name)
    recurs = "equal_replies" in world.habits and not chain[2] % 3  # Other prompts get these words too.
    words = digest(b"" if recurs else chain)
    telling = "long_replies" in world.habits and bool(chain[3] % 4)
    history_digest = HistoryDigest(chain, _ids(prompt, name), b"", whole=(words,), telling=telling)
    asked, reply = (
        _render(prompt, calls),
        history_digest.chain[:TOKEN_BYTES] * (1 + history_digest.chain[-1] % 2),
    )
    base = calls.get(call_in(basis)) if basis else None
    known = base.prompt + base.reply if base else b""
    shared = len(known) // TOKEN_BYTES
    while not asked.startswith(known[: shared * TOKEN_BYTES]):
        shared -= 1
    rest = asked[shared * TOKEN_BYTES :]
    padding = world.random.randbytes(world.random.randrange(32))
    row = b"<%b>" % name + _SIZES.pack(shared, len(rest), len(reply)) + rest + reply + padding
    return Generated(
        exchange, history_digest, row, asked, reply, "tools" in world.habits and bool(chain[4] % 4)
    )


def server_of(call: str) -> str:
    return f"engine{digest(call.encode())[0]}"


def usage_of(made: Generated) -> tuple[int, int]:
    return len(made.prompt) // TOKEN_BYTES, len(made.reply) // TOKEN_BYTES


def failure_of(call: str) -> ApiError:
    """Half are of the kind that keeps its request."""
    return ApiError(502 + digest(call.encode())[1] % 2, "model_failed", f"The engine failed {call}.")


def rename(source: Generated, exchange: Exchange, call: str) -> Generated:
    """The same tokens, for another request."""
    history_digest = replace(source.history_digest, ids=_ids(exchange.prompt, call.encode()))
    return source._replace(
        exchange=exchange,
        history_digest=history_digest,
        row=b"<%b>%b" % (call.encode(), source.row.partition(b">")[2]),
    )


def flatten(line: Sequence[bytes]) -> bytes:
    """The last of these rows, with the tokens that it shares with the others."""
    tokens = b""
    for delta in map(delta_of, line):
        tokens = tokens[: delta.shared * TOKEN_BYTES] + delta.prompt + delta.reply
    sizes = _SIZES.pack(0, len(tokens) - len(delta.reply), len(delta.reply))
    return b"<%b>" % call_of(line[-1]).encode() + sizes + tokens


def quote_of(prompt: Prompt, calls: dict[str, Generated]) -> HistoryDigest | None:
    return (
        replace(calls[prompt.prefix].history_digest, whole=(), telling=False)
        if prompt.prefix
        else prompt.quote
    )


def _ids(prompt: Prompt, name: bytes) -> bytes:
    return digest(prompt.quote.ids if prompt.quote else b"", b"" if prompt.digest[1] % 2 else name)


def _render(prompt: Prompt, calls: dict[str, Generated]) -> bytes:
    """One prompt in eight rewrites the end of the reply that it quotes, as some templates do."""
    parent = calls.get(prompt.parent or prompt.prefix or "")
    before = parent.prompt + parent.reply if parent else b""
    return (before if prompt.digest[2] % 8 else before[:-TOKEN_BYTES]) + prompt.digest[:TOKEN_BYTES]


def basis_of(made: Generated, call: str) -> bytes:
    """It names the call. A budget counts tokens by it, so there it has a real one's form."""
    if not made.exchange.overrides:
        return call.encode()
    prefixes = [Prefix(0, 0, b""), Prefix(len(made.reply) // TOKEN_BYTES, 0, call.encode())]
    return _VERSION + msgpack.encode(Basis(prefixes, ""))


def call_in(basis: bytes) -> str:
    return (decode_basis(basis[1:]).prefixes[-1].digest if basis[:1] == _VERSION else basis).decode()


def call_of(row: bytes) -> str:
    return row[1 : row.find(b">")].decode(errors="replace")


def delta_of(row: bytes) -> Delta:
    body = row.partition(b">")[2]
    (shared, prompt, reply), tokens = _SIZES.unpack_from(body), body[_SIZES.size :]
    return Delta(shared, tokens[:prompt], tokens[prompt : prompt + reply], bytes(reply))
