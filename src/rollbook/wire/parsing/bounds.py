"""Refusing a request whose shape would cost far more memory or time than its size suggests."""

import re
from typing import Any

from rollbook.core import limits
from rollbook.core.errors import ApiError
from rollbook.wire.parsing.jsontext import loads

_COMMAS = (b",", b"\\u002c", b"\\u002C")
_BRACKETS = (b"[", b"{", b"\\u005", b"\\u007")
"""With their escapes, which tool arguments could be written in."""
_HARMLESS = bytes(range(256)).translate(None, b",[{\\")
_DIGITS_AS_ZERO = bytes.maketrans(b"123456789", b"0" * 9)
_LONG_DIGITS, _MOST_DIGITS = 300, 4300
_LONG_RUN = re.compile(rb"(?<!0)0{%d,}+" % _LONG_DIGITS)
_STRING_OR_BRACKET = re.compile(rb'"(?:[^"\\]++|\\.)*+"|([\[{])|([\]}])')


def too_large(what: str, limit: int) -> ApiError:
    return ApiError(413, "request_too_large", f"{what} is over the limit of {limit} bytes.")


def too_deep() -> ApiError:
    message = f"The request's JSON is nested too deeply. The limit is {limits.NESTING} levels."
    return ApiError(400, "invalid_request", message)


def too_complex(what: str) -> ApiError:
    return ApiError(413, "request_too_complex", f"The request has more than {what}.")


def check_text(text: bytes) -> None:
    """Three bytes of JSON can become 70 in memory. Strings count, as tool arguments are parsed too."""
    if len(text) <= limits.BRACKETS:
        return
    _check_digits(text)
    if len(text.translate(None, _HARMLESS)) <= limits.BRACKETS:
        return  # One pass, in place of seven.
    if sum(map(text.count, _BRACKETS)) > limits.BRACKETS:
        raise too_complex(f"{limits.BRACKETS} opening brackets")
    if len(text) > limits.COMMAS and sum(map(text.count, _COMMAS)) > limits.COMMAS:
        raise too_complex(f"{limits.COMMAS} commas")


def _check_digits(text: bytes) -> None:
    shapes, cost = text.translate(_DIGITS_AS_ZERO), 0
    if (first := shapes.find(b"0" * _LONG_DIGITS)) < 0:
        return
    for run in _LONG_RUN.finditer(shapes, first):
        if (digits := run.end() - run.start()) <= _MOST_DIGITS:  # A longer one is not read as a number.
            cost += digits**2
    if cost > limits.LONG_NUMBERS * _MOST_DIGITS**2:
        raise too_complex(f"the equal of {limits.LONG_NUMBERS} numbers of {_MOST_DIGITS} digits")


def check_shape(body: dict[str, Any], values: int = 0, nesting: int = limits.NESTING) -> int:
    """Returns how many JSON values it has, on top of the `values` in other parts of the same request."""
    level: list[Any] = [body]
    for _ in range(nesting):
        inner: list[Any] = []
        for holder in level:
            inner += holder.values() if type(holder) is dict else holder
        values += len(inner)
        if values > limits.VALUES:
            raise too_complex(f"{limits.VALUES} JSON values")
        level = [value for value in inner if type(value) is dict or type(value) is list]
        if not level:
            return values
    raise too_deep()


def load_stored(request: bytes) -> Any:
    """Earlier releases stored nesting past the limit if a repeated key hid it, so that it meant nothing."""
    try:
        return loads(request)
    except RecursionError:
        pass
    kept, start, depth = list[bytes](), 0, 0
    for found in _STRING_OR_BRACKET.finditer(request):
        if found[1] and (depth := depth + 1) == limits.NESTING + 1:
            kept += request[start : found.start()], b"null"
        elif found[2] and (depth := depth - 1) == limits.NESTING:
            start = found.end()
    return loads(b"".join((*kept, request[start:])))
