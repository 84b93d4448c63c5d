"""A network that keeps a reply for seconds. The test plays that network, in a namespace of its own."""

import socket
import struct
from contextlib import suppress

import pytest

from tests.network.rig import _shell, private_network, set_rule
from tests.support.cluster import running_cluster
from tests.support.scene import Scene
from tests.support.upstream import running_upstream

_IP, _SO_RCVBUFFORCE = 0x0800, 33


def with_checksum(packet):
    """Loopback leaves it unfinished."""
    segment = packet[20:36] + bytes(2) + packet[38:]
    summed = (
        packet[12:20]
        + struct.pack("!HH", socket.IPPROTO_TCP, len(segment))
        + segment
        + bytes(len(segment) % 2)
    )
    return packet[:36] + (-int.from_bytes(summed, "big") % 0xFFFF).to_bytes(2, "big") + packet[38:]


def carried(tap, port):
    packets = []
    with suppress(BlockingIOError):
        while packet := tap.recv(2**17, socket.MSG_DONTWAIT):
            if (
                packet[9] == socket.IPPROTO_TCP
                and packet[22:24] == port.to_bytes(2, "big")
                and packet[33] & 8
            ):
                packets.append(packet)
    return packets


@pytest.mark.parametrize(
    "late",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="No packet can be called back."
            ),
        ),
    ],
    ids=["lost", "late"],
)
def test_a_reply_that_the_network_kept_does_not_arrive_in_a_pause(namespaces, tmp_path, late):
    with (
        private_network(),
        running_upstream() as upstream,
        running_cluster(tmp_path / "run", hosts=1, workers=1, upstreams=[upstream.url]) as cluster,
        socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW) as wire,
    ):
        scene = Scene(cluster, upstream)
        agent, checkpoint = scene.agent(), scene.checkpoint()
        exchange = agent.generating()
        port = exchange.port
        set_rule("input", f"tcp dport {port} tcp flags & (psh | rst) != 0 drop")
        with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(_IP)) as tap:
            tap.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, 2**26)
            agent.let_generate()
            agent.wait_for_fates("in_doubt")
            packets = carried(tap, port)
        assert checkpoint.prepare().ok() and packets
        # The worker repeats its reset, which would end the connection and make its socket readable.
        only_resets = f"add rule ip cut c tcp dport {port} tcp flags & rst != 0 drop"
        _shell("nft -f -", text=f"flush chain ip cut c\n{only_resets}\n")
        for packet in packets * late:
            wire.sendto(with_checksum(packet), ("127.0.0.1", 0))
        arrived = exchange.has_bytes(1)
        assert checkpoint.commit().ok()["counts"]["unconfirmed"] == 1
        scene.hang_up()
    assert not arrived
