"""An agent whose tool changes the sandbox's disk. It retries nothing, and keeps all it knows in files."""

import json
import os
import urllib.request

TURNS = 5
state = {"messages": [{"role": "user", "content": "Keep notes."}], "calls": []}
if os.path.exists("state.json"):
    with open("state.json") as file:
        state = json.load(file)
while len(state["calls"]) < TURNS:
    body = {"model": "m", "messages": state["messages"], "user": f"turn {len(state['calls']) + 1}"}
    headers = {"Authorization": f"Bearer {os.environ['OPENAI_API_KEY']}"}
    url = f"{os.environ['OPENAI_BASE_URL']}/chat/completions"
    with urllib.request.urlopen(urllib.request.Request(url, json.dumps(body).encode(), headers)) as answer:
        reply = json.load(answer)
    with open("/notes", "a+") as file:  # Outside its working directory, as an installed package is.
        file.write(f"{reply['id']}\n")
        file.seek(0)
        state["notes"] = file.read().split()
    state["calls"].append(reply["id"])
    state["messages"] += [reply["choices"][0]["message"], {"role": "user", "content": "Noted."}]
    with open("state.new", "w") as file:
        json.dump(state, file)
    os.rename("state.new", "state.json")
