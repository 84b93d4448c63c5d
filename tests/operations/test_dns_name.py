"""The doctor's check of the name that agents use for all hosts."""

import pytest

from rollbook.config import Config, Host
from rollbook.doctor import ports


@pytest.mark.parametrize(
    ("records", "level"), [({"a", "b"}, "ok"), ({"a", "elsewhere"}, "warn"), (set(), "fail")]
)
async def test_the_name_must_have_every_hosts_address(monkeypatch, records, level):
    async def resolve(name):
        return records if name == "book.invalid" else {name}

    monkeypatch.setattr(ports, "_addresses", resolve)
    config = Config("t" * 16, [Host("a"), Host("b")], ["http://gpu.invalid/v1"], dns_name="book.invalid")
    assert (await ports.shared_name(config, config.dns_name)).level == level
