"""Which hosts fail together, and so how copies and etcd's members are spread among them."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

ENOUGH = 3
"""With fewer racks, one of them has a majority of whatever is spread over them."""
FEW_SEATS, MANY_SEATS = 3, 5


class Racks:
    """A host that names no rack counts as one by itself."""

    def __init__(self, hosts: Sequence[str], named: Mapping[str, str]) -> None:
        self.hosts = hosts
        self._named = named
        self.groups: dict[str, list[str]] = {}
        for host in hosts:
            self.groups.setdefault(self.of(host), []).append(host)

    def of(self, host: str) -> str:
        return self._named.get(host) or f"of {host}"

    def ring(self) -> list[str]:
        """The hosts with those of one rack kept apart, since neighbours look after each other."""
        places = {
            host: (index + 0.5) / len(group)
            for group in self.groups.values()
            for index, host in enumerate(group)
        }
        return sorted(places, key=places.__getitem__)

    def after(self, host: str) -> list[str]:
        """The other hosts, going round the ring from this one."""
        ring = self.ring()
        return ring[ring.index(host) + 1 :] + ring[: ring.index(host)] if host in ring else []

    def mixed(self, order: Iterable[str]) -> list[str]:
        """The first of each rack, then the second of each, and so on. So the first few do not all fail."""
        seen: Counter[str] = Counter()
        laps = {}
        for host in order:
            laps[host] = seen[self.of(host)]
            seen[self.of(host)] += 1
        return sorted(laps, key=laps.__getitem__)

    def _most(self, total: int) -> int:
        """In one rack. It is a minority if there are enough racks."""
        return max(1, total // 2) if len(self.groups) >= ENOUGH else total - len(self.groups) + 1

    def fits(self, host: str, beside: Iterable[str], total: int) -> bool:
        """Whether a set that is to have `total` hosts may have this one as well as those."""
        rack = self.of(host)
        return sum(self.of(other) == rack for other in beside) < self._most(total)

    def surplus(self, chosen: Sequence[str], total: int) -> list[str]:
        """Those whose rack has too many of them."""
        counts = Counter(map(self.of, chosen))
        return [host for host in chosen if counts[self.of(host)] > self._most(total)]

    def pick(self, order: Iterable[str], total: int) -> list[str]:
        """The first that fit. They may be fewer than `total`."""
        chosen: list[str] = []
        for host in order:
            if len(chosen) == total:
                break
            if self.fits(host, chosen, total):
                chosen.append(host)
        return chosen

    def seats(self, order: Sequence[str]) -> list[str]:
        """As many of these hosts as should run etcd. An even number would survive no more than one fewer."""
        many = self.pick(order, MANY_SEATS)
        if len(many) == MANY_SEATS:
            return many
        return self.pick(order, FEW_SEATS) if len(self.hosts) >= FEW_SEATS else list(order[:1])
