"""Writing samples or calls to a file, a few at a time, and reading them back.

Both formats have the same columns, and each column has one type. Readers of JSON Lines guess the types from
the first lines, so a missing text is "" and a missing number is -1 rather than null, and free-form values are
JSON texts.
"""

import json
import os
import uuid
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, BinaryIO

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from rollbook.client.records import Call
from rollbook.client.samples import Candidates, Sample, Span
from rollbook.client.versions import as_text

Row = dict[str, Any]

GROUP_TOKENS = 2**20
GROUP_ROWS = 4096
"""A row group is written once it has this many tokens or rows. That is all that is ever in memory."""

_TOKEN_BYTES = 16
"""About what a token takes in memory, with its mask and logprob."""
_TIMES, _COUNTS = ("arrived_at", "started_at", "generated_s"), ("prompt_tokens", "completion_tokens")
_JSON_TEXTS = "metadata", "weight_versions", "split", "left_out", "media", "forked_from"
_TEXT, _INT, _IDS, _LOGPROBS = pa.string(), pa.int64(), pa.list_(pa.int64()), pa.list_(pa.float64())


def _fields(**types: pa.DataType) -> list["pa.Field[Any]"]:
    return [pa.field(name, kind) for name, kind in types.items()]


_SPAN = pa.struct(
    _fields(call=_TEXT, start=_INT, end=_INT, trained=pa.bool_(), weight_version=_TEXT)
    + _fields(proof=_TEXT, finish_reason=_TEXT, model=_TEXT, sampling=_TEXT, media=pa.bool_(), restarts=_INT)
)
_CANDIDATES = pa.struct(_fields(ids=_IDS, logprobs=pa.list_(pa.float32()), offsets=_IDS))
_KEPT = "sampling_mask", "top_logprobs"
SAMPLES = pa.schema(
    _fields(rollout=_TEXT, state=_TEXT, metadata=_TEXT, calls=pa.list_(_TEXT))
    + _fields(token_ids=_IDS, loss_mask=pa.list_(pa.uint8()), logprobs=_LOGPROBS, spans=pa.list_(_SPAN))
    + _fields(weight_versions=_TEXT, split=_TEXT, left_out=_TEXT, media=_TEXT, served_by=_TEXT)
    + _fields(forked_from=_TEXT, **dict.fromkeys(_KEPT, _CANDIDATES))
    + _fields(routed_experts=pa.struct(_fields(ids=pa.list_(pa.int32()), shape=_IDS)))
)
CALLS = pa.schema(
    _fields(id=_TEXT, rollout=_TEXT, epoch=_INT, worker=_TEXT, fate=_TEXT, kind=_TEXT, weight_version=_TEXT)
    + _fields(parent_link=_TEXT, parent_id=_TEXT, parent_reason=_TEXT, reply=_TEXT)
    + _fields(prompt_token_ids=_IDS, token_ids=_IDS, logprobs=_LOGPROBS)
    + _fields(served_by=_TEXT, train=pa.bool_())
    + _fields(**dict.fromkeys(_TIMES, pa.float64()), engine=_TEXT, **dict.fromkeys(_COUNTS, _INT))
)


def sample_rows(samples: Iterable[Sample]) -> Iterator[Row]:
    """What a sample shares with the one before it is spelled once."""
    texts: dict[str, tuple[Any, str]] = {}
    for sample in samples:
        row = {name: getattr(sample, name) for name in SAMPLES.names}
        for name in _JSON_TEXTS:
            if name not in texts or texts[name][0] is not row[name]:
                texts[name] = row[name], json.dumps(msgspec.to_builtins(row[name], enc_hook=as_text))
            row[name] = texts[name][1]
        row |= {name: _candidates_row(row[name]) for name in _KEPT}
        row["routed_experts"] = {"ids": [], "shape": []}
        if (experts := sample.routed_experts) is not None:
            row["routed_experts"] = {"ids": experts.ravel().astype(np.int32), "shape": [*experts.shape]}
        yield row | {"spans": [_span_row(span) for span in sample.spans]}


def _candidates_row(listed: Candidates | None) -> Row:
    if not listed:
        return {"ids": [], "logprobs": [], "offsets": []}
    logprobs: Any = [] if listed.logprobs is None else listed.logprobs
    return {"ids": listed.ids, "logprobs": logprobs, "offsets": listed.offsets}


def _span_row(span: Span) -> Row:
    row = {name: "" if value is None else value for name, value in msgspec.structs.asdict(span).items()}
    return row | {
        "weight_version": str(span.weight_version or ""),
        "sampling": json.dumps(span.sampling),
        "restarts": -1 if span.restarts is None else span.restarts,
    }


def call_row(call: Call) -> Row:
    row = call.as_json() | {
        f"parent_{key}": value for key, value in msgspec.structs.asdict(call.parent).items()
    }
    row = {name: "" if row.get(name) is None else row[name] for name in CALLS.names}
    row |= {name: -1.0 for name in _TIMES if getattr(call, name) is None}
    row |= {name: getattr(call.usage, name, -1) for name in _COUNTS}
    return row | {
        "reply": json.dumps(call.reply),
        "prompt_token_ids": np.array(call.prompt_token_ids, np.int64),
        "token_ids": np.array(call.token_ids, np.int64),
        "logprobs": np.array(call.logprobs, np.float64),
    }


def write_json_lines(file: BinaryIO, rows: Iterable[Row]) -> None:
    for row in rows:
        finite = {"logprobs": np.maximum(row["logprobs"], np.finfo(np.float64).min)}  # JSON has no infinity.
        file.write(msgspec.json.encode(row | finite, enc_hook=np.ndarray.tolist) + b"\n")


def write_parquet(file: BinaryIO, rows: Iterable[Row], schema: pa.Schema) -> None:
    with pq.ParquetWriter(file, schema, compression="zstd") as writer:
        group: list[Row] = []
        tokens = 0
        for row in rows:
            group.append(row)
            tokens += len(row["token_ids"]) + len(row.get("prompt_token_ids", ()))
            tokens += sum(len(row[name]["ids"]) for name in (*_KEPT, "routed_experts") if name in row)
            tokens += sum(len(row.get(name, "")) for name in _JSON_TEXTS) // _TOKEN_BYTES
            if tokens >= GROUP_TOKENS or len(group) >= GROUP_ROWS:
                writer.write_table(pa.Table.from_pylist(group, schema))
                group, tokens = [], 0
        if group:
            writer.write_table(pa.Table.from_pylist(group, schema))


def read(path: str | os.PathLike[str]) -> pa.Table:
    """An export in either format, with each column's own type. Nothing is guessed, and it may be empty."""
    if Path(path).suffix.lower() == ".parquet":
        return pq.read_table(Path(path))
    schema, groups = SAMPLES, []
    with open(path, "rb") as file:
        while rows := [msgspec.json.decode(line) for line in file.readlines(GROUP_TOKENS * _TOKEN_BYTES)]:
            schema = CALLS if "fate" in rows[0] else SAMPLES
            groups.append(pa.RecordBatch.from_pylist(rows, schema))
    return pa.Table.from_batches(groups, schema)


@contextmanager
def whole_or_absent(path: Path, *, replace: bool = True) -> Iterator[BinaryIO]:
    """A file that takes the name `path` only once the block has ended well and its bytes are on disk.

    Without `replace`, it raises FileExistsError if another has taken the name by then.
    """
    partial = path.with_name(f".{uuid.uuid4().hex[:12]}.partial")
    try:
        with open(partial, "xb") as file:
            yield file
            file.flush()
            os.fsync(file.fileno())
        if replace or not _link(partial, path):
            partial.replace(path)
    finally:
        partial.unlink(missing_ok=True)


def _link(file: Path, name: Path) -> bool:
    try:
        os.link(file, name)
    except FileExistsError:
        raise
    except OSError:  # Mounted buckets have no links. An empty file reserves the name.
        name.touch(exist_ok=False)
        return False
    return True
