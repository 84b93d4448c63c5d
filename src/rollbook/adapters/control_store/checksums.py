"""The checksum on each of the control store's values. Neither etcd nor SQLite checks what it reads back.

A value is `C1 C1 | CRC-32 of the key and the data | the data`. MessagePack never uses the byte C1, so a value
of an earlier release, which is the data alone, is more than one flipped bit away from that.
"""

from zlib import crc32

from rollbook.protocol.ports import ControlDamaged

_MARK = b"\xc1\xc1"


def _head(key: str, data: bytes) -> bytes:
    return _MARK + crc32(data, crc32(key.encode())).to_bytes(4)


def wrap(key: str, data: bytes, copies: int = 1) -> bytes:
    return (_head(key, data) + data) * copies


def unwrap(key: str, value: bytes, copies: int = 1) -> bytes:
    size = len(value) // copies
    for copy in (value[number * size :][:size] for number in range(copies)):
        if copy[:6] == _head(key, data := copy[6:]):
            return data
    if _MARK[0] in value[:2]:
        raise ControlDamaged(f"the value of {key!r} fails its checksum")
    return value
