"""The real relay of `rollbook exec` for each of several rollouts, in one process.

It reads the token and each rollout's URL as JSON, and prints the port of each one's relay.
"""

import json
import resource
import socket
import sys
import threading

from rollbook.relay.caller import Caller
from rollbook.relay.door import Relay
from rollbook.relay.following import Following

if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    (token, urls), ports = json.loads(sys.stdin.readline()), {}
    for name, url in urls.items():
        door = socket.create_server(("127.0.0.1", 0))
        relay, ports[name] = Relay(Following(Caller(url, token, "", ""))), door.getsockname()[1]
        threading.Thread(target=relay.serve, args=(door, lambda: True)).start()
    print(json.dumps(ports), flush=True)
