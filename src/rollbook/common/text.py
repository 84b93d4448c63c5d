"""Users' text, on its way to a terminal, a log or a hash."""


def plain(text: object) -> str:
    """With its control characters escaped, so that it cannot drive the terminal."""
    return "".join(each if each.isprintable() else repr(each)[1:-1] for each in str(text))


def utf8(text: str) -> bytes:
    """JSON and headers can carry lone surrogates, which strict UTF-8 refuses."""
    return text.encode("utf-8", "surrogatepass")
