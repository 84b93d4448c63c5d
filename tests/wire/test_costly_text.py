"""Text that is short for the work that it makes is refused, or is not worked on."""

import pytest

from rollbook.core.errors import ApiError
from rollbook.wire.fingerprints.chat_turns import without_billing_line
from tests.wire.samples import assistant, call, request, result, user


def with_arguments(arguments, calls=1):
    return request([user("Hi"), assistant(None, *[call("a", arguments=arguments)] * calls), result("a", "")])


def listed(number, count):
    return f"[{','.join([number] * count)}]"


def test_huge_floats_keep_their_spelling():
    assert with_arguments("[1e308]").fingerprint == with_arguments(f"[{int(1e308)}]").fingerprint


@pytest.mark.parametrize(
    "number, count, calls",
    [("1e308", 10_001, 1), ("1e308", 9000, 30), ("9" * 4299, 300, 1)],
    ids=["floats", "floats in many calls", "digits"],
)
def test_too_many_long_numbers_are_refused(number, count, calls):
    with pytest.raises(ApiError) as caught:
        with_arguments(listed(number, count), calls)
    assert caught.value.code == "request_too_complex"


def test_many_ordinary_numbers_and_one_endless_run_of_digits_are_taken():
    assert with_arguments(listed("12345.5", 200_000)).fingerprint != request([user("3" * 2**21)]).fingerprint


def test_a_billing_line_has_an_end():
    [message] = without_billing_line(
        [{"role": "system", "content": "x-anthropic-billing-header:" + "a=;" * 150}]
    )
    assert message["content"] == "a=;" * 50
