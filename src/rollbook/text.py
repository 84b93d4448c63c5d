"""Users' text, on its way to a terminal or a log."""


def plain(text: object) -> str:
    """With its control characters escaped, so that it cannot drive the terminal."""
    return "".join(each if each.isprintable() else repr(each)[1:-1] for each in str(text))
