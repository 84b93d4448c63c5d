"""What a trainer that waits for no client was told, against what happened."""

from tests.independent.checks import check


@check("early: a rollout that was not named as sending gets no reply until it is reopened")
def quiet(h):
    for c in h.pauses:
        for since, sending in c.get("quiet", ()):
            inside = (a for a in h.receipts if since < a["earliest"] and a["at"] < c["c0"])
            leaked = [a for a in inside if h.requests[a["tag"]]["rollout"] not in sending]
            yield not leaked, (c["name"], since, sending, leaked[:2])


@check("early: a checkpoint has no weights or call from after its commit's first answer, which stands")
def told(h):
    for c in (c for c in h.checkpoints if "told" in c and "c1" in c):
        if c["told"].get("state") != "prepared":
            yield c["told"].get("state") == c["final"].get("state"), (c["told"], c["final"])
        if "rows" in c:
            yield c["final"]["weight_version"] == c["weights"], (c["weights"], c["final"])
            later = [row["id"] for row in c["rows"] if h.generation(row)["start"] > c["told_at"]]
            yield not later, (c["name"], later)
        elif not any(f["began"] < c["c1"] and c["p0"] - 10 < f.get("mended", c["c1"]) for f in h.faults):
            yield False, ("refused with no fault", c["final"])
