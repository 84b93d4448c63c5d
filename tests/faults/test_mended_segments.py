"""How the drill judges that a damaged segment is back."""

from pathlib import Path

import pytest

from rollbook.drill.matrix.disks import holds, mended


@pytest.mark.parametrize(
    ("files", "back"),
    [
        ({"": b"abc", ".3": b"def"}, True),
        ({"": b"abcdef"}, True),
        ({"": b"abc"}, False),
        ({"": b"abcdeX"}, False),
        ({"": b"abc", ".3": b"de"}, False),
        ({"": b"abc", ".3": b"defX"}, False),
        ({"": b"abcdef", ".3": b"dXf"}, False),
    ],
)
def test_a_segment_is_back_once_its_bytes_are(tmp_path, files, back):
    for start, data in {**files, ".6": b"g"}.items():
        (tmp_path / f"shard-0000{start}.log").write_bytes(data)
    assert holds(tmp_path / "shard-0000.3.log", b"def") == back


@pytest.mark.parametrize("compacting", [True, False])
def test_a_segment_may_be_dropped_while_it_is_compared(tmp_path, monkeypatch, compacting):
    first, second = tmp_path / "shard-0000.log", tmp_path / "shard-0000.3.log"
    first.write_bytes(b"aXc")
    second.write_bytes(b"def")
    if compacting:
        read = Path.read_bytes
        monkeypatch.setattr(Path, "read_bytes", lambda path: first.unlink() or read(path))
    assert mended(first, b"abc") == compacting
