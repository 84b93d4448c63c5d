"""What a row says of its times, server, usage and failure, against what its client and its server saw."""

from itertools import pairwise

from tests.independent import checks_lives, checks_rolls
from tests.independent.checks import brief
from tests.independent.checks_lives import life_of
from tests.independent.checks_rolls import NEVER, grouped
from tests.independent.forgeries import Checklist

FIELDS = ("arrived_at", "started_at", "generated_s", "engine", "usage", "failure")
ROUNDING_S, TICK_S = 0.002, 0.01
"""Times are kept in milliseconds, and a kernel knows an arrival only to its tick."""


class OfRolls(checks_rolls.History):
    def witnessed(self):
        """(row, its request's tries, the pieces of its reply, when a client got it)"""
        tries = grouped(self.attempts, lambda a: a["tag"])
        for a, parts, row in self.received():
            yield row, tries[a["tag"]], parts, a["at"]

    def listings(self):
        return [note["rows"] for note in self.closed + self.committed]


class OfLives(checks_lives.History):
    save_every = None

    def witnessed(self):
        tries = grouped(self.attempts, lambda a: (a["rollout"], a["tag"]))
        for row in (row for t in self.closed for row in t["rows"] if row["reply"]):
            for a in self.got[row["id"]]:
                made = self.made(row)
                piece = made | {"url": made["server"], "end": made["start"] + made["seconds"]}
                yield row, tries[a["rollout"], a["tag"]], [piece | {"made": made["logprobs"]}], a["ended"]

    def listings(self):
        return [t["rows"] for t in self.closed] + [c["calls"] for c in self.named.values()]


ROWS = Checklist("rows", lambda record: (OfRolls if "pieces" in record else OfLives)(record))
FAILURES = Checklist("failures", OfLives)


def fields(row):
    return {field: row[field] for field in FIELDS}


def changing(field, change):
    def forge(h):
        row, *_ = next(h.witnessed())
        row[field] = change(row[field])

    forge.__name__ = f"change_{field}"
    ROWS.forgery(forge)


@ROWS.check(
    "a reply names the server that ended it, counts its prompt and all its pieces, and has no failure"
)
def served(h):
    for row, _, parts, _ in h.witnessed():
        usage = len(parts[0]["prompt"]), sum(len(piece["made"]) for piece in parts)
        want = parts[-1]["url"], dict(zip(("prompt_tokens", "completion_tokens"), usage, strict=True)), None
        yield (row["engine"], row["usage"], row["failure"]) == want, (row["id"], fields(row), want)


changing("engine", lambda url: url + "/another")
changing("usage", lambda usage: usage | {"completion_tokens": 1})
changing("failure", lambda _: {"status": 503})


@ROWS.check("a call arrives after it is sent, and its time at the model covers the server's and ends in time")
def timed(h):
    for row, tries, parts, got in h.witnessed():
        asked, (arrived, started, took) = min(a["began"] for a in tries), map(row.get, FIELDS[:3])
        why = row["id"], fields(row), asked, [(piece["start"], piece["end"]) for piece in parts], got
        if None in (arrived, started, took):
            yield False, why
            continue
        yield is_rising(asked - TICK_S, arrived, started if len(tries) == 1 else got), why
        if h.save_every and len(tries) > 1:  # Saved tokens were another call's work.
            # A retry may adopt that call, which works on until a fault parts them.
            parted = parts[0]["start"] < arrived < started and h.faults_in(arrived, started)
            since, saved_by = started - ROUNDING_S if parted else arrived, started + ROUNDING_S
            parts = [p for p in parts if p["start"] > since or p["end"] > saved_by] or parts[-1:]
        yield is_rising(asked, started, parts[0]["start"], parts[-1]["end"], started + took, got), why


def is_rising(*moments):
    return all(earlier <= later + ROUNDING_S for earlier, later in pairwise(moments))


for field in FIELDS[:3]:
    changing(field, lambda seconds: seconds + 100)
    changing(field, lambda seconds: seconds - 100)


def starting_late(moment):
    """Beside a fault, so only the pieces show that no adoption explains it."""

    def forge(h):
        retries = ((row, parts) for row, tries, parts, _ in h.witnessed() if h.save_every and tries[1:])
        row, parts = next((row, parts) for row, parts in retries if parts[1:] and moment(row, parts[0]))
        started = moment(row, parts[0])
        row.update(started_at=started, generated_s=row["started_at"] + row["generated_s"] - started)
        h.faults.append({"began": row["arrived_at"], "mended": started})

    forge.__name__ = f"start_{moment.__name__}"
    ROWS.forgery(forge)


def after_its_own_piece(row, piece):
    return row["arrived_at"] < piece["start"] < piece["end"] - TICK_S and piece["end"]


def inside_an_adopted_piece(row, piece):
    return piece["start"] < row["arrived_at"] < piece["end"] - 2 * TICK_S and piece["end"] - TICK_S


starting_late(after_its_own_piece)
starting_late(inside_an_adopted_piece)


@ROWS.check("no replay, checkpoint, restore or archive changes them")
def lasting(h):
    replied = (row for rows in h.listings() for row in rows if row["reply"])
    for call, (first, *others) in grouped(replied, lambda row: row["id"]).items():
        yield from ((fields(row) == fields(first), (call, fields(first), fields(row))) for row in others)


@ROWS.forgery
def keep_no_times_in_a_checkpoint(h):
    for row in h.listings()[-1]:
        row["arrived_at"] = None


def rejections(h):
    """(the try, what its server made of it, the rows that quote that server), in lives that no fault cut."""
    for t in h.closed:
        failed = [row for row in t["rows"] if row["failure"]]
        for a in (a for a in h.attempts if h.rejected(a) and a["timeline"] == t["number"]):
            struck = any(
                f["began"] < a["ended"] + 1 and a["began"] < f.get("mended", NEVER) for f in h.faults
            )
            if life_of(a) not in h.ends and a["ended"] + 1 < t["read_at"] and not struck:
                yield (
                    a,
                    h.refusals[a["tag"]],
                    [r for r in failed if f"({a['tag']})" in r["failure"]["message"]],
                )


@FAILURES.check("a call that a server rejected keeps what its agent was told, and which server it was")
def told(h):
    for a, made, rows in rejections(h):
        have = [(r["rollout"], r["failure"]["status"], r["engine"], r["reply"]) for r in rows]
        yield have == [(a["rollout"], a["status"], made["server"], None)], (a, [fields(row) for row in rows])
        for row in rows:
            yield (
                is_rising(a["began"] - TICK_S, row["arrived_at"], row["started_at"], made["start"]),
                brief(row),
            )


@FAILURES.forgery
def lose_a_failure(h):
    next(rejections(h))[2][0]["failure"] = None


@FAILURES.forgery
def blame_another_server(h):
    next(rejections(h))[2][0]["engine"] = "another"
