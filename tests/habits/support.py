"""What the tests of this folder share."""

CAT, DOG, LARGE = (f"data:image/png;base64,{data}" for data in ("Y2F0", "ZG9n", "AAAA" * 2**19))


def picture(url):
    return {"type": "image_url", "image_url": {"url": url}}
