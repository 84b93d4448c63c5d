"""A parent's tokens get one placeholder for each image again, and keep its replies as they were drawn."""

from types import SimpleNamespace

import pytest

from rollbook.engines.rendering.text import shortened

END, IMAGE, ROW = 0, 8, 9
FORMAT = SimpleNamespace(stop_ids=[END])
TILES = [ROW, IMAGE, IMAGE, ROW]


def history(image, reply, asked=1):
    return [asked, *image, END, *reply, END, 2, END, *reply, END, *image, asked, END, 3]


def test_only_the_turns_with_media_are_the_servers():
    forms = history([IMAGE], [45]), history(TILES, [45])
    assert shortened(FORMAT, history(TILES, [4, 5]), *forms) == history([IMAGE], [4, 5])


@pytest.mark.parametrize("prompt", [history(TILES, [4, 5], asked=7), history(TILES, [4, 5])[:-7]])
def test_a_prompt_that_lacks_one_of_those_turns_is_not_shortened(prompt):
    assert shortened(FORMAT, prompt, history([IMAGE], [45]), history(TILES, [45])) is None
