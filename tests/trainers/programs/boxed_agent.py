"""An agent for a sandbox whose snapshots have only a disk. Its files say which replies it has read.

Until the file that its task names as `gate` exists, it takes turn after turn. Then it takes one more.
"""

import json
import os
import time
import urllib.request
from pathlib import Path

task, file = json.loads(Path("task.json").read_text()), Path("state.json")
state = {"messages": [{"role": "user", "content": task["prompt"]}], "calls": [], "last": False}
state = json.loads(file.read_text()) if file.exists() else state
while not state["last"]:
    state["last"] = os.path.exists(task["gate"])
    body = json.dumps({"model": "stub", "messages": state["messages"]}).encode()
    headers = {"Authorization": f"Bearer {os.environ['OPENAI_API_KEY']}", "Content-Type": "application/json"}
    request = urllib.request.Request(f"{os.environ['OPENAI_BASE_URL']}/chat/completions", body, headers)
    with urllib.request.urlopen(request) as answer:
        reply = json.load(answer)
    said = {"role": "assistant", "content": reply["choices"][0]["message"]["content"]}
    state["messages"] += [said, {"role": "user", "content": "Go on."}]
    state["calls"].append(reply["id"])
    if is_slow := (Path(task["gate"]).parent / f"slow-{task['prompt']}").exists():
        state["in_tool"] = True
    Path("new.json").write_text(json.dumps(state))
    Path("new.json").replace(file)
    time.sleep(600 if is_slow else 0.2)  # Its tool.
