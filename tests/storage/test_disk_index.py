"""The disk index's orders, while its latest changes lie over the index."""

from random import Random

from msgspec.structs import replace

from rollbook.adapters.storage.index import Database
from rollbook.core.call import Stored
from rollbook.core.facts import Locator
from rollbook.core.shard.state.disk_index import DiskIndex


class Counting(Database):
    read = 0

    def scan(self, start, end, most):
        found = super().scan(start, end, most)
        self.read += len(found)
        return found


def test_compaction_finds_the_oldest_without_reading_again_past_those_that_it_moved(tmp_path):
    disk_index, random, locators = DiskIndex(index := Counting(tmp_path / "i")), Random(0), {}

    def put(locator, position):
        disk_index.replace(locators.get(locator.rollout), locator, position)
        locators[locator.rollout] = locator

    def write(position):
        index.write(disk_index.changes_before(position))
        disk_index.indexed(position)

    for n in range(500):
        put(Locator(f"r{n}", n, Stored(n, 1, 0), 1000 + n, 1, 1, (), 1, 1, None), n)
    write(500)
    for step in range(500, 1100):
        oldest = disk_index.by_age(4)
        assert oldest == sorted((locator.oldest, id) for id, locator in locators.items())[:4]
        # One that was revived and offloaded again keeps its early rows.
        position = 1100 - step if random.random() < 0.05 else 2000 + step
        put(replace(locators[oldest[0][1]], oldest=position), step)
        if step % 250 == 0:
            write(step)
    assert index.read < 600 * 20
