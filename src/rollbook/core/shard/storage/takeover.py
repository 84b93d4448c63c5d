"""Which log a new leader may adopt.

A confirmed entry is on two voters. Any two of three voters therefore show it, but only if neither has
forgotten anything, and a keeper that has restarted cannot know that its disk is the one it last wrote.

    A: 1 2 3   the old leader, now dead
    B: 1       had 1 2 3, and came back with an old disk
    C: 1 2     running, and slow

B and C must not carry on without entry 3. So B counts only once a leader has caught it up, and until then
the shard waits for A. When all three answer, one bad disk among them is harmless.

Two are not, so they must show. An old disk looks like a slow one, but for the control store's note of how far
that copy had come.
"""

from collections.abc import Mapping

from rollbook.core.cluster.placement import Placement, Reached
from rollbook.core.commands import Message

Terms = list[tuple[int, int]]
"""Each term in a log, and the position of its first entry."""


UNNOTED = Reached()


class Standing(Message):
    """What a keeper says of its copy."""

    term: int
    """It accepts nothing from an earlier term."""
    boot: int
    terms: Terms
    end: int
    current: bool
    """It has caught up since it booted, so it holds every confirmed entry that it ever acknowledged."""
    floor: int
    """Above `end` if its file is damaged: frames beyond the damage show the log confirmed up to here."""
    led: bool
    """It knows of a leader that is working."""
    first: int = 0
    """It has dropped the log before this position."""
    whole: bool = True
    """False while a copy that began in the middle lacks rollouts, and so is of no use alone."""
    willing: bool = True
    """False while the keeper is cut off, so that nobody waits for it to take the lead."""
    padding: bytes = b""
    aligned: tuple[int, int] = 0, 0
    """The serial and the stamp of the latest version of the run's record that its log has followed."""
    open_epoch: int = 0
    """The first that it has not sealed."""
    beyond: tuple[int, int] | None = None
    """If its file has sound frames beyond a gap, the most that its `rank` would be without the gap."""
    late_s: float = 0.0
    """How late its keeper's timers have lately been."""
    load: float = 0.0
    """The share of the time for which its keeper would be busy if it led this shard too."""
    lately_late_s: float = 0.0
    """The most that its keeper's timers have been late on average, in the last several seconds."""
    speed: float = 1.0
    """Its keeper's, as in `protocol/speed.py`."""
    keeper: int = 0
    """Which of its host's keepers it is."""
    reluctant: bool = False
    """It has given this lead away for lack of time, so it takes over only if no other copy can."""

    @property
    def rank(self) -> tuple[int, int]:
        return self.terms[-1][0] if self.terms else 0, self.end


class Stalled(Exception):
    """No log at hand is sure to hold every confirmed entry."""


def choose_log(placement: Placement, standings: Mapping[str, Standing], reached: Reached = UNNOTED) -> str:
    """The voter whose log holds every confirmed entry. `standings` are from voters."""
    needed = max(1, len(placement.voters) - 1)
    # Even one that says it is current, as on a virtual machine that was put back with its memory.
    old = {host for host, s in standings.items() if s.end < reached.copies.get(host, 0)}
    if sum(s.current and host not in old for host, s in standings.items()) < needed:
        if absent := [host for host in placement.voters if host not in standings]:
            raise Stalled(f"waiting for {', '.join(absent)}, which may hold confirmed entries")
        # A power cut can leave a gap in a write. That hides nothing if another copy has as much.
        most = max(s.rank for s in standings.values())
        covered = {host for host, s in standings.items() if s.beyond and s.beyond <= most}
        lost = old | {host for host, s in standings.items() if not s.end or s.floor > s.end} - covered
        if placement.floor and len(standings) - len(lost) < needed:
            raise Stalled(f"the copies on {', '.join(sorted(lost))} are empty or damaged, or old")
    best = max(standings, key=lambda host: standings[host].rank)
    floor = max(placement.floor, *reached.copies.values(), *(s.floor for s in standings.values()))
    if placement.floor and standings[best].end < floor:
        raise Stalled(f"every copy ends before position {floor}, which was confirmed")
    return best


def common_prefix(mine: Terms, my_end: int, theirs: Terms) -> int:
    """How much of my log can stay, if it is to follow a log with the terms `theirs`.

    One leader writes each term, so two logs agree wherever they have the same term at the same position.
    """
    same = 0
    while same < min(len(mine), len(theirs)) and mine[same] == theirs[same]:
        same += 1
    return min([my_end, *(terms[same][1] for terms in (mine, theirs) if same < len(terms))])
