"""The matrix's scenarios, by name."""

from dataclasses import dataclass
from functools import partial
from math import inf

from msgspec.structs import replace

from rollbook.drill.matrix import bad_hosts, beyond, compaction, harms, host_changes, outage, probes, racks
from rollbook.drill.matrix.disks import Disk
from rollbook.drill.matrix.harms import Harm, bad_disk, freeze, kill, return_with
from rollbook.drill.matrix.rounds import play_round, play_rounds
from rollbook.drill.scenarios import FULL_SIZE, Scenario
from rollbook.drill.settings import Phase, Settings
from rollbook.drill.traffic.profile import Profile
from rollbook.drill.trainer import Action, Trainer

_BUSY = Profile(rollouts=80, first_kb=2, last_kb=12, reply_tokens=40, latency_s=0.25, think_s=0.4)
LIGHT = Settings(
    replace(_BUSY, max_latency_s=3, busy=0), processes=1, play_s=1.5, hold_s=0.6, few_shards=True
)
_SHIMMED = replace(LIGHT, disk_shim=True)
_SEGMENTED = replace(_SHIMMED, segment_kib=128)
_PEAK = Settings(FULL_SIZE, hosts=16, workers=4, play_s=8, hold_s=1)
_STORES = ("sqlite", "etcd")
_FREEZES = "is frozen, and woken at some phase after it has been replaced."
RESET_S, SILENT_S = 1.0, 3.0
RACK_COMMIT_S = 15.0


@dataclass(frozen=True)
class Entry:
    scenario: Scenario
    wait_target_s: float = inf
    """The most that the fault should add to a call on a worker that it spares."""
    commit_target_s: float = 10
    stores: tuple[str, ...] = _STORES
    phased: bool = True
    slow: bool = False
    """Each phase gets a cluster of its own, so that they can run side by side."""


def _scenario(name: str, about: str, script: Action, settings: Settings) -> Scenario:
    async def described(trainer: Trainer) -> None:
        await script(trainer)

    described.__doc__ = about
    return Scenario(name, described, settings)


def _rounds(name: str, about: str, harm: Harm, settings: Settings = LIGHT) -> Scenario:
    return _scenario(name, about, partial(play_rounds, harm), settings)


async def _at_peak(harm: Harm, trainer: Trainer) -> None:
    """A strike with quiet after it measures the wait, and one without how soon a checkpoint commits."""
    await trainer.play(20)
    await trainer.checkpoint()
    rounds: list[tuple[Phase, float]] = [("open", 10), ("open", 0), ("open", 10), ("prepared", 0)]
    for phase, quiet_s in (each for each in rounds if each[0] in trainer.settings.phases):
        host = trainer.rng.choice(trainer.cluster.hosts)
        if trainer.settings.control == "etcd":
            host = await probes.etcd_leader(trainer.cluster)  # The worst one to lose.
        await play_round(harm, trainer, host, phase, quiet_s)
    await trainer.play()


def _entries() -> list[Entry]:
    entries = []
    for name, aim, what in (
        ("worker", harms.worker, "A worker"),
        ("coordinator", harms.coordinator, "The worker that the trainer is talking to"),
        ("keeper", harms.keeper, "A keeper"),
    ):
        entries += [
            Entry(_rounds(f"kill-{name}", f"{what} is killed.", partial(aim, kill)), RESET_S),
            Entry(_rounds(f"freeze-{name}", f"{what} {_FREEZES}", partial(aim, freeze)), SILENT_S),
        ]
    about = "The etcd leader, or the SQLite broker, is killed."
    entries += [
        Entry(_rounds("kill-store", about, partial(harms.store_leader, kill)), RESET_S),
        Entry(
            _rounds("freeze-store", f"The etcd leader {_FREEZES}", partial(harms.store_leader, freeze)),
            SILENT_S,
            stores=("etcd",),
        ),
        Entry(_rounds("kill-host", "A host is killed, and returns later.", harms.kill_host), RESET_S),
        Entry(_rounds("freeze-host", f"A host {_FREEZES}", harms.freeze_host), SILENT_S),
    ]
    for name, damage, what in (
        ("empty-disk", Disk.erase, "an empty disk"),
        ("old-disk", Disk.go_back_to_image, "an old image of its disk"),
        ("flipped-bit", Disk.flip_bits, "a bit flipped in each log"),
        ("torn-tail", Disk.tear_tails, "the end of each log torn"),
    ):
        about = f"A host is killed, and returns with {what}."
        entries.append(Entry(_rounds(name, about, partial(return_with, damage)), RESET_S))
    entries.append(
        Entry(_rounds("bit-rot", "A bit flips in each log of a running host.", harms.rot), RESET_S)
    )
    behaviours: tuple[tuple[str, str | float, str], ...] = (
        ("full-disk", "full", "A host's disk fills up in the middle of a write."),
        ("failing-fsync", "failing", "A host's syncs fail, and lose what they were for."),
        ("slow-disk", 1.5, "A host's syncs take 1.5 s each."),
        ("stuck-disk", inf, "A host's syncs never return."),
    )
    for name, behaviour, about in behaviours:
        entries.append(Entry(_rounds(name, about, partial(bad_disk, behaviour), _SHIMMED), RESET_S))
    roomy = replace(LIGHT, hosts=6, workers=1, rebuild_after_s=3)
    about = "A host dies, its copies are rebuilt elsewhere, and then another dies."
    return [
        *entries,
        Entry(
            _rounds("power-cut", "Every host dies, and loses its unsynced bytes.", harms.power_cut, _SHIMMED),
            commit_target_s=inf,
        ),
        Entry(_rounds("rolling-restart", "Each host is restarted in turn.", harms.rolling_restart)),
        Entry(_rounds("host-gone", about, harms.gone_for_good, roomy), RESET_S),
        Entry(
            _rounds("store-down", "The control store is down for a minute.", partial(outage.store_down, 60)),
            commit_target_s=inf,
            slow=True,
        ),
        *_bad_hosts(),
        *_several_hosts(),
        *_compacting(),
        *_changing_hosts(),
        *_beyond_one_failure(),
    ]


def _bad_hosts() -> list[Entry]:
    """Their time to commit is the slowest of several checkpoints, once the host is kept out."""
    settings = replace(LIGHT, quarantine_s=5)
    faults = (
        ("slow-host", "A host runs for only 50 ms in each second.", 0.95, 0.05),
        ("flapping-host", "A host is frozen for 6 s in every 10.", 6, 4),
    )
    return [
        Entry(
            _scenario(name, about, partial(bad_hosts.stop_and_go, *times), settings),
            commit_target_s=1,
            phased=False,
        )
        for name, about, *times in faults
    ]


def _compacting() -> list[Entry]:
    settings = replace(_SEGMENTED, profile=replace(LIGHT.profile, turns=4))
    scripts: tuple[tuple[str, str, Action], ...] = (
        ("kill-in-compaction", "Each host is killed as it compacts a log.", compaction.kill_in_compaction),
        (
            "return-after-compaction",
            "An old disk and an empty one return after the others have dropped all that they had.",
            compaction.return_after_compaction,
        ),
        (
            "verify",
            "Segments and indexes are damaged, and `rollbook verify` repairs them.",
            compaction.verify,
        ),
    )
    about = "Every host dies and loses its unsynced bytes, while its logs keep starting new segments."
    return [
        *(Entry(_scenario(*script, settings), phased=False) for script in scripts),
        Entry(_rounds("power-cut-in-segments", about, harms.power_cut, _SEGMENTED), commit_target_s=inf),
    ]


def _changing_hosts() -> list[Entry]:
    """The logs are small, so copies are moved slowly enough for checkpoints and kills to meet the moves."""
    slowly = replace(LIGHT, workers=1, move_mib_s=1)
    changes: tuple[tuple[str, str, Harm], ...] = (
        ("add-host", "A host is added, and then another is drained.", host_changes.add_then_drain),
        ("replace-host", "A host is drained onto a new one.", host_changes.replace_host),
        ("replace-dead-host", "A host is killed, and replaced by a new one.", host_changes.replace_dead),
        ("kill-in-move", "A host is killed while a copy is moving.", host_changes.kill_in_move),
    )
    return [Entry(_rounds(name, about, harm, slowly), RESET_S, slow=True) for name, about, harm in changes]


def _several_hosts() -> list[Entry]:
    six = replace(LIGHT, hosts=6, workers=1)
    racked = replace(six, racks=3)
    faults: tuple[tuple[str, str, Harm, Settings], ...] = (
        ("rack-gone", "One of three racks is lost, disks and all.", racks.lose, racked),
        ("freeze-rack", f"A rack {_FREEZES}", racks.freeze, racked),
        ("name-racks", "The hosts are put in new racks, and then one is lost.", racks.regroup_then_lose, six),
    )
    about = "A second host is lost, long before the first one's copies are due to be rebuilt."
    return [
        *(Entry(_rounds(*fault), SILENT_S, RACK_COMMIT_S) for fault in faults),
        Entry(_rounds("second-loss", about, racks.second_loss, six), commit_target_s=RACK_COMMIT_S),
    ]


def _beyond_one_failure() -> list[Entry]:
    scripts: tuple[tuple[str, str, Action], ...] = (
        ("two-hosts", "Two of three hosts die together.", partial(beyond.two_hosts, None)),
        (
            "two-hosts-old-disk",
            "Two of three hosts die, and one returns with an old disk while the other is away.",
            partial(beyond.two_hosts, Disk.go_back_to_image),
        ),
        (
            "two-hosts-empty-disk",
            "Two of three hosts die, and one returns with an empty disk while the other is away.",
            partial(beyond.two_hosts, Disk.erase),
        ),
    )
    sqlite_only: tuple[tuple[str, str, Action], ...] = (
        ("two-disks", "Two of three disks are erased, and `rollbook recover` is run.", beyond.two_disks),
        ("old-store", "The control store is put back from an old copy.", beyond.old_store),
    )
    return [
        *(Entry(_scenario(*script, LIGHT), phased=False) for script in scripts),
        *(Entry(_scenario(*script, LIGHT), stores=("sqlite",), phased=False) for script in sqlite_only),
    ]


MATRIX = {entry.scenario.name: entry for entry in _entries()}
PEAK = {
    name: Entry(_scenario(name, about, partial(_at_peak, harm), _PEAK), target_s, phased=False)
    for name, about, harm, target_s in (
        ("peak-reset", "Hosts are killed at full size, one at a time.", harms.kill_host, RESET_S),
        ("peak-silent", "Hosts are frozen at full size, one at a time.", harms.freeze_host, SILENT_S),
    )
} | {
    name: Entry(
        _scenario(name, about, partial(_at_peak, harm), replace(_PEAK, racks=3)),
        SILENT_S,
        RACK_COMMIT_S,
        phased=False,
    )
    for name, about, harm in (
        ("peak-rack-gone", "Racks are lost at full size, disks and all.", racks.lose),
        ("peak-rack-silent", "Racks are frozen at full size.", racks.freeze),
    )
}
"""These need the machine to themselves, so they run only when named."""
ENTRIES = MATRIX | PEAK
