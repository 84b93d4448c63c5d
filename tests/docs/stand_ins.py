"""What the examples leave to their reader: the trainer's functions, a run under way, and other machines."""

import re
import tomllib

import tomli_w
from openai import OpenAI

SNAPSHOT_SCRIPT = "#!/bin/sh\n"


def ask(base_url, api_key):
    with OpenAI(base_url=base_url, api_key=api_key) as agent:
        return agent.chat.completions.create(model="stub", messages=[{"role": "user", "content": "Hi"}])


def does_nothing(*arguments):
    pass


def functions():
    """A sandbox is the id of its agent's one reply."""
    sandboxes = {}

    def start_sandbox(rollout, task, base_url, api_key):
        sandboxes[rollout] = ask(base_url, api_key).id

    return {
        "start_sandbox": start_sandbox,
        "start_from_snapshot": start_sandbox,
        "start_from_scratch": lambda rollout, *access: start_sandbox(rollout, None, *access),
        "snapshot_sandboxes": sandboxes.copy,
        "snapshot_sandbox": str.upper,
        "stop_sandboxes": lambda: sandboxes.clear() or [],
        "resume_sandbox": sandboxes.__setitem__,
        "wait_for_agents": lambda: [(*sandboxes.popitem(), 1.0)],
        **dict.fromkeys(["train", "save_trainer", "load_trainer", "delete_snapshots"], does_nothing),
        **dict.fromkeys(["pause_engines", "load_new_weights", "resume_engines"], does_nothing),
    }


def run_under_way(book, directory):
    """What a page that starts no cluster may take for granted. Returns the Python names among that."""
    replies = {rollout: ask(book.base_url(rollout), book.key(rollout)) for rollout in ("task-16", "task-17")}
    book.finish("task-16", last_call=replies["task-16"].id, metadata={"reward": 0.0})
    with book.checkpoint("step-120") as attempt:
        attempt.metadata = {"trainer": None, "cursor": None, "running": {}, "snapshots": {}}
    return {
        "token": tomllib.loads((directory / "rollbook.toml").read_text())["token"],
        "reply": replies["task-17"],
    }


def bring_here(config, port):
    """Makes the machines of a configuration neighbours on loopback, and returns their names."""
    settings = tomllib.loads(config.read_text()) | {"listen": "127.0.0.1", "workers": 1}
    for index, host in enumerate(settings["hosts"]):
        host.update(address="127.0.0.1", port=port + 10 * index, dir=host["name"])
    config.write_text(tomli_w.dumps(settings))
    return [host["name"] for host in settings["hosts"]]


def localize(text, session):
    """The same example, for ports, servers and folders that are this test's own."""
    places = {
        r"http://gpu\d:8000": lambda _: session.model_server,
        r"(?<=127\.0\.0\.1:)84(\d\d)": lambda found: str(session.port(8400) + int(found[1])),
        r"(?<=127\.0\.0\.1:)8080|(?<=--port )\d+": lambda found: str(session.port(int(found[0]))),
        r"/shared/": lambda _: f"{session.directory}/",
        r"chatcmpl-[\w-]+": lambda _: session.names["reply"].id,
    }
    for pattern, here in places.items():
        text = re.sub(pattern, here, text)
    nginx_upstream = r"(workers|anyone)/readyz;|\$worker;"  # Their servers are the loopback ports above.
    assert not re.search(rf"https?://(?!127\.0\.0\.1:|{nginx_upstream})", text), (
        f"This needs a stand-in: {text}"
    )
    return text
