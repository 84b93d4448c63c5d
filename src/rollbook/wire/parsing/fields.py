"""Reading the fields of a request, with a 400 that names the one at fault. Null is the same as absent."""

from collections.abc import Callable
from typing import Any, TypeVar

from rollbook.core.errors import ApiError
from rollbook.wire.parsing.bounds import check_shape, check_text, too_deep
from rollbook.wire.parsing.jsontext import Text, loads

Json = dict[str, Any]
T = TypeVar("T")


class Malformed(ValueError):
    """Says what is wrong with part of a request, as the rest of a sentence about it."""


def invalid(message: str, code: str = "invalid_request") -> ApiError:
    return ApiError(400, code, message)


def unsupported(message: str) -> ApiError:
    return invalid(message, "unsupported_parameter")


class _BadInput:
    """Goes around all reading of a request."""

    def __enter__(self) -> None:
        pass

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        if isinstance(error, Malformed):
            raise invalid(f"The request {error}.") from None
        if isinstance(error, RecursionError):
            raise too_deep() from None


bad_input = _BadInput


def read_body(text: bytes) -> Json:
    check_text(text)
    try:
        body = loads(text)
    except ValueError as error:
        raise invalid(f"The request's body is not JSON: {error}.", "invalid_json") from None
    if not isinstance(body, dict):
        raise invalid("The request's body must be a JSON object.")
    check_shape(body)
    return body


def without_blanks(fields: Json) -> Json:
    return {key: value for key, value in fields.items() if value not in (None, "", [], {})}


def flag(fields: Json, key: str) -> bool:
    value = fields.get(key)
    if value not in (None, True, False):
        raise invalid(f"`{key}` must be true or false.")
    return bool(value)


def string(fields: Json, key: str) -> str:
    value = fields.get(key)
    if isinstance(value, str):
        return value
    if value is None:
        return ""
    if isinstance(value, Text):
        return str(value)
    raise Malformed(f"has a `{key}` that is not a string")


def prose(fields: Json, key: str) -> str | Text:
    """As `string`, but one that the scanner has left undecoded stays so."""
    value = fields.get(key)
    return value if type(value) is Text else string(fields, key)


def mapping(fields: Json, key: str) -> Json:
    value = fields.get(key)
    if isinstance(value, dict):
        return value
    if value is None:
        return {}
    raise Malformed(f"has a `{key}` that is not an object")


def objects(fields: Json, key: str) -> list[Json]:
    value = fields.get(key)
    if value is None:
        return []
    if isinstance(value, list) and all(isinstance(item, dict) for item in value):
        return value
    raise Malformed(f"has a `{key}` that is not a list of objects")


def blocks(fields: Json, key: str) -> list[Json]:
    """Content, for which a string is short for one text block."""
    value = fields.get(key)
    return [{"type": "text", "text": value}] if isinstance(value, (str, Text)) else objects(fields, key)


def each(body: Json, key: str, read: Callable[[Json], T]) -> list[T]:
    """Reads every object of one of the request's lists."""
    results = []
    for index, item in enumerate(objects(body, key)):
        try:
            results.append(read(item))
        except Malformed as error:
            raise invalid(f"`{key}[{index}]` {error}.") from None
    return results
