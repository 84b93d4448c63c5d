"""`rollbook exec`: as a command, before stand-ins for workers, and before a real cluster."""

import ast
import http.client
import json
import os
import queue
import shutil
import signal
import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from unittest.mock import Mock
from urllib.parse import urlsplit

import pytest

from rollbook import Rollbook
from rollbook.relay import bundle, keep_alives, reading, receipts, retrying
from rollbook.relay.caller import Caller
from rollbook.relay.door import Relay
from rollbook.relay.following import Following
from rollbook.relay.keys import Calls
from rollbook.relay.messages import Message
from rollbook.relay.pieces import cut
from rollbook.relay.workers import Cluster
from rollbook.wire.dialects.messages import Messages
from tests.agent.relays import relayed
from tests.agent.stand_ins import COUNT, Try, Worker
from tests.support.cluster import ROLLBOOK, running_cluster
from tests.support.http import Exchange, bearer, fetch
from tests.support.scene import Scene
from tests.support.waiting import PATIENCE_S, until

RECEIPT = b"Rollbook-Receipt: 1:c\r\n"


@pytest.fixture
def workers():
    with ExitStack() as stack:
        made = [Worker(stack) for _ in range(2)]
        for worker in made:
            worker.listing["workers"] = [each.url for each in made]
        yield made


@pytest.fixture
def own(workers):
    return workers[0]


@pytest.fixture
def send(own, monkeypatch):
    """Sends a request to a relay in this process, which probes more often than usual."""
    for name in "workers.PROBE_EVERY_S", "exchange.PROBE_EVERY_S", "workers.TICK_S", "exchange.TICK_S":
        monkeypatch.setattr(f"rollbook.relay.{name}", 0.02)
    monkeypatch.setattr("rollbook.relay.door.TICK_S", 0.02)
    relay, over = (
        Relay(Following(Caller(f"{own.url}/r/r", "k", "", "", False))),
        threading.Event(),
    )

    def send(headers=None, body=b'{"model": "m"}'):
        exchange = Exchange("POST", f"http://127.0.0.1:{send.port}/r/r/v1/messages", body, headers)
        return stack.enter_context(closing(exchange))

    with socket.create_server(("127.0.0.1", 0)) as door, ExitStack() as stack:
        send.port = door.getsockname()[1]
        (thread := threading.Thread(target=relay.serve, args=(door, lambda: not over.is_set()))).start()
        yield send
        over.set()
        thread.join()


def test_equal_requests_that_each_get_a_reply_have_keys_of_their_own(own, send):
    together = [send({COUNT: "0"}) for _ in range(2)]
    tries = [own.next(), own.next()]
    for each in tries:
        each.answer()
    assert [each.answer().status for each in together] == [200, 200]
    send()
    tries.append(own.next())
    assert len({each.key for each in tries}) == 3 and {each.count for each in tries} == {0}
    assert {each.headers["rollbook-receipts"] for each in tries} == {"none"}


@pytest.mark.parametrize("headers", [{}, {COUNT: "0"}, {"Idempotency-Key": "its-own"}])
def test_a_worker_sees_an_agent_leave_and_its_retry_goes_on_counting(own, send, headers):
    tries = []
    for _ in range(3):
        exchange = send(headers)
        tries.append(own.next())
        exchange.close()
    assert all(each.is_left() for each in tries)
    key = headers.get("Idempotency-Key", tries[0].key)
    assert [(each.key, each.count) for each in tries] == [(key, 0), (key, 1), (key, 2)]


def test_an_agent_that_leaves_during_the_upload_is_seen_to(own, send, monkeypatch):
    accepted = queue.Queue()
    until(lambda: own.probes, "the first probe")
    monkeypatch.setattr(own, "_serve", lambda sock: sock.recv(4) == b"POST" and accepted.put(sock))
    exchange = send({"Content-Encoding": "zstd"}, bytes(size := 2**25))  # So it is sent whole.
    sock = accepted.get(timeout=PATIENCE_S)
    ended = threading.Event()
    monkeypatch.setattr(Calls, "end", lambda *_, **__: ended.set())
    exchange.close()
    assert ended.wait(PATIENCE_S) and sum(map(len, iter(lambda: sock.recv(2**20), b""))) < size


def test_a_miss_is_made_good_on_its_connection_under_the_same_key_and_count(own, send):
    exchange, first = send(body=(body := os.urandom(50_000))), own.next()
    assert len(first.body) < 500
    first.answer(b'{"error": {"code": "missing_pieces"}, "missing": [0]}', 412, b"keep-alive")
    own._serve(first.sock)
    second = own.next().refuse("missing_pieces", 412)
    assert second.body.endswith(cut(body)[0])
    third = own.next().answer(b"the reply")
    assert third.body == body and "content-encoding" not in third.headers
    assert {(each.key, each.count) for each in (first, second, third)} == {(first.key, 0)}
    assert exchange.answer().body == b"the reply"


def test_a_connection_is_used_again_until_the_worker_closes_it(own, send):
    exchange, first = send(), own.next().answer(connection=b"keep-alive")
    exchange.answer()
    exchange = send()
    assert first.sock.recv(2**16).endswith(first.body)
    first.answer(connection=b"keep-alive").drop()
    exchange.answer()
    send()
    assert own.next().count == 0


def test_a_counted_retry_replaces_a_try_whose_socket_stayed_open(own, send):
    send({COUNT: "0"})
    first = own.next()
    send({COUNT: "1"})
    assert ((second := own.next()).key, second.count) == (first.key, 1)


def test_a_counted_retry_never_takes_the_key_of_another_callers_request(own, send):
    failed = send({COUNT: "0"})
    own.next().refuse("ledger_busy")
    assert failed.answer().status == 503
    send({COUNT: "0"})
    others = own.next()
    send({COUNT: "1"})
    assert own.next().key != others.key


def test_a_reply_that_the_agent_left_unread_is_asked_for_again_once(own, send):
    keys = []
    for _ in range(3):
        exchange = send()
        keys.append(own.next().answer().key)
        assert exchange.has_bytes(PATIENCE_S)
        exchange.close()
    assert keys[0] == keys[1] != keys[2]


def test_it_leaves_a_worker_that_is_behind_only_for_one_that_is_not(workers, send):
    own, other = workers
    other.says = behind = b"Rollbook-Behind: 1\r\n"

    def served_by():
        exchange = send()
        worker = until(lambda: next((each for each in workers if each.asked), None), "the call")
        worker.next().answer(more=behind * (worker is own))
        assert exchange.answer().status == 200
        return worker

    while other.probes < 3:
        assert served_by() is own
    other.says = b""
    until(lambda: served_by() is other, "the move")


@pytest.mark.parametrize("fail", [Try.drop, lambda first: first.refuse("worker_stopping")])
def test_a_failed_try_goes_to_another_worker_and_the_agents_retry_counts_on(workers, send, fail):
    own, other = workers
    exchange, first = send({COUNT: "0"}), own.next()
    until(lambda: own.probes > 3, "the others to be known")
    fail(first)
    second = other.next().refuse("upstream_unavailable")
    assert exchange.answer().json["error"]["code"] == "upstream_unavailable"
    send({COUNT: "1"})
    tries = first, second, other.next()
    assert [(each.key, each.count, each.body) for each in tries] == [
        (first.key, n, first.body) for n in range(3)
    ]


def test_with_no_worker_the_agent_is_told_why(workers, send, monkeypatch):
    monkeypatch.setattr(retrying, "PATIENCE_S", 0.1)
    for worker in workers:
        worker.refuse_connections()
    answer = send().answer()
    assert answer.status == 503 and "Connection refused" in answer.json["error"]["message"]


def test_a_call_stays_through_a_long_generation_and_leaves_once_its_worker_is_silent(workers, send):
    own, other = workers
    exchange, first = send(), own.next()
    until(lambda: own.probes > 5, "probes")
    assert not other.asked
    own.frozen = True
    assert other.next().answer(b"elsewhere").key == first.key
    assert exchange.answer().body == b"elsewhere" and first.is_left()


def test_the_probes_of_many_calls_share_a_connection_and_still_notice_silence(workers, send):
    own, other = workers
    own.keeps_alive, connections = True, []
    for _ in range(4):
        exchange, call, probes = send(), own.next(), own.probes
        until(lambda probes=probes: own.probes > probes + 3, "probes")
        connections.append(own.connections)
        call.answer()
        assert exchange.answer().status == 200
    assert connections[-1] - connections[0] < 6, "Each call has a connection, and its probes need none."
    exchange, first = send(), own.next()
    own.frozen = True
    assert other.next().answer().key == first.key and exchange.answer().status == 200


def test_it_stays_with_a_draining_worker_until_the_cluster_drops_that(workers, send):
    own, other = workers
    send()
    first = own.next()
    until(lambda: own.probes > 3, "the others to be known")
    own.refuse_connections()
    before = other.probes
    until(lambda: other.probes > before + 5, "several rounds of probes")
    assert not other.asked
    other.listing["absent"] = [own.url]
    assert other.next().key == first.key


def test_it_stays_while_no_worker_answers_since_its_own_network_may_be_stopped(workers, send, monkeypatch):
    own, other = workers
    exchange, first, failures = send(), own.next(), []
    until(lambda: own.probes > 3, "the others to be known")

    def stopped(*_):
        failures.append(1)
        raise TimeoutError

    other.refuse_connections()
    before = own.probes
    until(lambda: own.probes > before + 2, "the last witness to be forgotten")
    monkeypatch.setattr(Cluster, "connect", stopped)
    until(lambda: len(failures) > 9, "probes to fail")
    first.answer(b"stayed")
    assert exchange.answer().body == b"stayed"


@pytest.fixture
def streaming(send, monkeypatch):
    monkeypatch.setattr(keep_alives, "FIRST_S", 0)
    with closing(http.client.HTTPConnection("127.0.0.1", send.port, timeout=PATIENCE_S)) as agent:

        def begin(route, headers):
            agent.request("POST", f"/r/r/v1/{route}", b'{"stream": true}', headers)
            return agent.getresponse()

        yield begin


@pytest.mark.parametrize(
    ("route", "headers", "event"),
    [
        ("messages?beta=true", {}, Messages({}).keep_alive("msg_1", 0)),
        ("chat/completions", {}, keep_alives.COMMENT),
        ("responses", {}, keep_alives.RESPONSES_EVENT),
        ("responses", {"X-Stainless-Lang": "python"}, keep_alives.COMMENT),
    ],
)
def test_a_stream_that_has_had_a_keep_alive_still_moves_to_another_worker(
    workers, streaming, route, headers, event
):
    own, other = workers
    response, first = streaming(route, headers), own.next()
    assert response.read(len(event)) == event
    until(lambda: own.probes > 3, "the others to be known")
    first.drop()
    assert other.next().answer(b"the reply").key == first.key
    assert response.read() == b"the reply"


def test_a_failure_after_a_keep_alive_is_an_event_in_a_broken_stream_and_the_retry_has_its_key(
    own, streaming, send
):
    response, first = streaming("messages", {}), own.next().refuse("upstream_unavailable")
    with pytest.raises(http.client.IncompleteRead) as broken:
        response.read()
    assert broken.value.partial.endswith(b'data: {"error": {"code": "upstream_unavailable"}}\n\n')
    send(body=b'{"stream": true}')
    assert own.next().key == first.key


@pytest.mark.parametrize(
    ("streams", "headers", "first_s", "sent"),
    [
        (True, {}, 30, keep_alives.PING),
        (True, {b"x-stainless-read-timeout": b"600.0"}, 585, keep_alives.PING),
        (True, {b"user-agent": b"Anthropic/JS 1", b"x-stainless-timeout": b"600"}, 285, keep_alives.PING),
        (False, {b"sec-fetch-mode": b"cors"}, 270, keep_alives.PROCESSING),
        (False, {}, 10**6, b""),
    ],
)
def test_the_first_keep_alive_comes_just_before_the_agent_would_give_up(
    monkeypatch, streams, headers, first_s, sent
):
    monkeypatch.setattr(keep_alives, "time", clock := Mock(monotonic=Mock(return_value=0)))
    request = Message(b"POST /r/r/v1/messages HTTP/1.1", headers, json.dumps({"stream": streams}).encode())
    timer, seen = keep_alives.KeepAlives(request, {}), []
    for clock.monotonic.return_value in first_s - 1, first_s, first_s + 29, first_s + 30:
        seen.append(timer.due())
    assert [bool(each) for each in seen] == [False, bool(sent)] * 2 and sent in seen[1] and sent in seen[3]


def test_a_receipt_is_given_only_once_the_agent_has_read_its_reply(own, send, monkeypatch):
    looks, real = [], reading.state_of
    monkeypatch.setattr(reading, "state_of", lambda *ends: looks.append(1) or real(*ends))
    monkeypatch.setattr(receipts, "RIDE_WAIT_S", 0)
    exchange = send()
    own.next().answer(more=RECEIPT)
    until(lambda: len(looks) > 9, "the relay to see it unread")
    assert own.pending.get(timeout=PATIENCE_S) == "1:pending-c" and own.receipts.empty()
    exchange.answer()
    assert own.receipts.get(timeout=PATIENCE_S) == "1:c"


def test_a_reply_that_was_thrown_away_has_no_receipt_and_one_that_was_read_rides_on_the_next_call(
    own, send, monkeypatch
):
    added, real = queue.Queue(), receipts.Outbox.add
    monkeypatch.setattr(receipts.Outbox, "add", lambda *given: (real(*given), given[1] and added.put(1)))
    for name in "receipts.RIDE_WAIT_S", "receipts.READ_S", "exchange.WORD_S":
        monkeypatch.setattr(f"rollbook.relay.{name}", 3600)
    unread = send(body=b"1")
    own.next().answer(more=b"Rollbook-Receipt: 1:unread\r\n")
    assert unread.has_bytes(PATIENCE_S)
    unread.close()
    assert own.receipts.get(timeout=PATIENCE_S) == "1:unread-unread", "That word waits for no call."
    read = send(body=b"2")
    assert own.next().answer(more=RECEIPT).headers["rollbook-receipts"] == "none"
    read.answer(), added.get(timeout=PATIENCE_S)
    for _ in range(2):  # It is sent again until a call that carries it gets a reply.
        exchange = send()
        assert own.next().refuse("ledger_busy").headers["rollbook-receipts"] == "1:c"
        exchange.answer()


@pytest.mark.parametrize("events", [0, 10, 1000])
def test_a_stream_is_read_though_its_agent_stops_exactly_at_its_finish_reason(own, send, monkeypatch, events):
    monkeypatch.setattr(receipts, "READ_S", 3600)
    monkeypatch.setattr(reading, "_LOOK_AT_AGENT_S", PATIENCE_S)
    exchange, last = send(), b'data: {"choices":[{"finish_reason":"stop"}]}\n\n'
    own.next().answer(b"data: {}\n\n" * events + last + b"data: [DONE]\n\n", more=RECEIPT)
    read = b""
    while not read.endswith(last):
        read += exchange._socket.recv(1)
    exchange.close()
    assert own.receipts.get(timeout=PATIENCE_S) == "1:c"


@pytest.mark.parametrize(("left", "word"), [(0, "1:c"), (1, "1:unread-c")])
def test_a_reset_before_the_relay_looks_does_not_hide_what_was_read(own, send, monkeypatch, left, word):
    has_reset, real = threading.Event(), reading.Reading.wait
    monkeypatch.setattr(reading.Reading, "wait", lambda *given: has_reset.wait(PATIENCE_S) and real(*given))
    monkeypatch.setattr(reading, "_LOOK_AT_AGENT_S", PATIENCE_S)
    exchange = send()
    own.next().answer(more=RECEIPT)
    exchange._socket.recv(len(exchange._socket.recv(2**16, socket.MSG_PEEK)) - left)
    exchange.reset(), has_reset.set()
    assert own.receipts.get(timeout=PATIENCE_S) == word


def test_an_agent_that_gives_its_own_receipts_is_left_to(own, send):
    exchange = send({"Rollbook-Receipts": "1:earlier"})
    assert own.next().answer(more=RECEIPT).headers["rollbook-receipts"] == "1:earlier"
    assert exchange.answer().headers["rollbook-receipt"] == "1:c"


@pytest.mark.parametrize("header", [b"sec-fetch-mode: cors", b"user-agent: Python-urllib/3"])
def test_only_an_agent_that_takes_interim_responses_gets_them_and_then_its_reply(
    own, send, monkeypatch, header
):
    monkeypatch.setattr(keep_alives, "FIRST_S", 0)
    monkeypatch.setattr(keep_alives, "FETCH_SILENCE_S", 0)
    with socket.create_connection(("127.0.0.1", send.port), PATIENCE_S) as agent:
        agent.sendall(b"POST /r/r/v1/messages HTTP/1.1\r\n%b\r\nContent-Length: 2\r\n\r\n{}" % header)
        (first := own.next()).sock.sendall(keep_alives.PROCESSING)  # The worker's own is never passed on.
        if b"cors" in header:
            assert agent.recv(99) == keep_alives.PROCESSING
        first.answer()
        assert (answer := agent.recv(99)).startswith(b"HTTP/1.1 200") and answer.endswith(b"\r\n\r\n{}")


def test_it_takes_a_chunked_upload(own, send):
    with socket.create_connection(("127.0.0.1", send.port), PATIENCE_S) as agent:
        agent.sendall(
            b"POST /r/r/generate HTTP/1.1\r\nTransfer-Encoding: chunked\r\nExpect: 100-continue\r\n\r\n"
        )
        assert agent.recv(99) == b"HTTP/1.1 100 Continue\r\n\r\n"
        agent.sendall(b"1\r\n{\r\n1\r\n}\r\n0\r\n\r\n")
        (first := own.next()).sock.sendall(b"HTTP/1.1 102 Processing\r\n\r\n")
        assert first.body == b"{}"
        first.answer()
        assert agent.recv(99).endswith(b"\r\n\r\n{}")
        agent.sendall(b"POST /r/r/generate HTTP/1.1\r\nContent-Length: -1\r\n\r\n")
        assert agent.recv(999).startswith(b"HTTP/1.1 400")


def run(own, *command, launcher=(ROLLBOOK, "exec"), **env):
    env = os.environ | {"ROLLOUT_URL": f"{own.url}/t/2/r/r", "ROLLOUT_KEY": "k"} | env
    pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
    return subprocess.Popen([*launcher, "--", *command], env=env, text=True, start_new_session=True, **pipes)


def test_its_source_is_a_program_that_gives_the_agent_its_variables_input_and_exit_code(own, tmp_path):
    source = subprocess.check_output([ROLLBOOK, "exec", "--source"], text=True)
    ast.parse(source, feature_version=(3, 6))
    (copy := tmp_path / "rollbook_exec.py").write_text(source)
    script = (
        'echo $ROLLOUT_URL $ANTHROPIC_BASE_URL $OPENAI_BASE_URL $OPENAI_API_KEY $no_proxy "$@"; cat; exit 7'
    )
    for launcher in (sys.executable, "-I", "-S", copy), (ROLLBOOK, "exec"):
        process = run(own, "sh", "-c", script, "sh", "--json", "~", launcher=launcher, no_proxy="a.org")
        url, anthropic, openai, *rest = process.communicate("input")[0].split()
        assert url == anthropic == openai.removesuffix("/v1") and urlsplit(url).path == "/t/2/r/r"
        assert not url.startswith(f"{own.url}/")
        assert (rest, process.returncode) == (["k", "a.org,127.0.0.1", "--json", "~", "input"], 7)


@pytest.mark.parametrize(
    ("command", "env", "code", "words"),
    [
        ("no-such-agent", {}, 127, "no-such-agent"),
        ("true", {"ROLLOUT_KEY": ""}, 2, "ROLLOUT_KEY"),
        ("true", {"ROLLOUT_URL": "task-17"}, 2, "ROLLOUT_URL"),
    ],
)
def test_it_says_what_is_wrong(own, command, env, code, words):
    process = run(own, command, **env)
    [said] = process.communicate()[1].splitlines()
    assert words in said and process.returncode == code


def test_neither_the_agent_nor_its_relay_has_the_launchers_secrets(own):
    names = "ROLLBOOK_TOKEN", "ROLLBOOK_UPSTREAM_KEY", "ROLLBOOK_UPSTREAM_ADMIN_KEY"
    with run(own, "sh", "-c", "echo; read line", **dict.fromkeys(names, "a-made-up-secret")) as process:
        process.stdout.readline()
        environments = []
        for each in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if os.getpgid(int(each.name)) == process.pid:
                    environments.append((each / "environ").read_bytes())
    assert [b"a-made-up-secret" in each for each in environments] == [False, False]


def test_the_relay_is_no_child_of_the_agent(own):
    process = run(own, sys.executable, "-c", "import os; os.waitpid(-1, os.WNOHANG)")
    assert "ChildProcessError" in process.communicate()[1]


@pytest.fixture
def container():
    words = "unshare", "--pid", "--fork", "--kill-child"
    if not shutil.which("unshare") or subprocess.run([*words, "true"], capture_output=True).returncode:
        pytest.skip("It needs a namespace of processes.")
    return words


SHELL = "sh", "-c", '"$@"; true', "sh"


@pytest.mark.parametrize("shell", [(), SHELL, 2 * SHELL])
def test_a_container_outlasts_the_receipt_for_its_agents_last_reply(own, container, shell, tmp_path):
    (relay := tmp_path / "relay.py").write_text(
        bundle.source().replace("RIDE_WAIT_S = 0.01", "RIDE_WAIT_S = 3600")
    )
    agent = "import os, urllib.request as u\n"
    agent += "u.urlopen(os.environ['OPENAI_BASE_URL'] + '/responses', b'{}').read()"
    with run(
        own, sys.executable, "-c", agent, launcher=(*container, *shell, sys.executable, relay)
    ) as process:
        own.next().answer(more=RECEIPT)
    assert process.returncode == 0 and not own.receipts.empty()


def test_it_outlasts_its_last_word_if_it_notes_the_last_call(own, tmp_path):
    late = "    def leave(self) -> None:\n"
    (relay := tmp_path / "relay.py").write_text(
        bundle.source().replace(late, f"{late}        time.sleep(1)\n")
    )
    agent = "import os, urllib.request as u\n"
    agent += "u.urlopen(os.environ['OPENAI_BASE_URL'] + '/responses', b'{}')"
    noting = {"ROLLOUT_LAST_CALL_FILE": str(tmp_path / "last")}
    with run(own, sys.executable, "-c", agent, launcher=(sys.executable, relay), **noting):
        own.next().answer(bytes(2**20), more=RECEIPT)
    assert "1:unread-c" in own.receipts.queue
    assert not (tmp_path / "last").read_text().strip()


def test_as_a_containers_first_process_it_gives_the_agent_its_signals_and_no_child(own, container):
    agent = """
import os, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
try:
    os.waitpid(-1, os.WNOHANG)
except ChildProcessError:
    print("no child", flush=True)
    signal.sigwait([signal.SIGTERM])
    sys.exit(7)
"""
    with run(own, sys.executable, "-c", agent, launcher=(*container, ROLLBOOK, "exec")) as process:
        assert process.stdout.readline() == "no child\n"
        for each in Path("/proc").glob("[0-9]*"):
            with suppress(OSError):
                if b"PPid:\t%d\n" % process.pid in (each / "status").read_bytes():
                    os.kill(int(each.name), signal.SIGTERM)
    assert process.returncode == 7


def test_the_relay_waits_for_a_receipt_that_it_has_yet_to_write_down(own, container, tmp_path):
    late = "self._agent, 0.005\n"
    assert late in bundle.source()
    (relay := tmp_path / "relay.py").write_text(
        bundle.source().replace(late, f"{late}        time.sleep(1)\n")
    )
    agent = "import os, urllib.request as u\n"
    agent += "u.urlopen(os.environ['OPENAI_BASE_URL'] + '/responses', b'{}').read()"
    with run(own, sys.executable, "-c", agent, launcher=(*container, sys.executable, relay)) as process:
        own.next().answer(more=RECEIPT)
    assert process.returncode == 0 and not own.receipts.empty()


SIGNALLED_AGENT = """
import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, wanted := [signal.SIGINT, signal.SIGUSR1])
print(os.getpid(), flush=True)
while True:
    print(signal.sigwait(wanted).name, flush=True)
"""
SIGNALLING_LAUNCHER = """
import os, signal, subprocess, sys, time

def until_it_is(*states):
    while True:
        try:
            state = open(f"/proc/{agent}/stat").read().rpartition(") ")[2][0]
        except OSError:
            state = "gone"
        if state in states:
            return
        time.sleep(0.01)

def heard():
    return command.stdout.readline().strip()

command = subprocess.Popen(sys.argv[2:], stdout=subprocess.PIPE, text=True, process_group=0)
agent = int(heard())
assert agent != command.pid
os.killpg(command.pid, signal.SIGINT)
assert heard() == "SIGINT"
command.send_signal(signal.SIGUSR1)
assert heard() == "SIGUSR1", "It had the group's signal twice."
for send, stop in (os.kill, signal.SIGSTOP), (os.killpg, signal.SIGTSTP), (os.kill, signal.SIGTSTP):
    send(command.pid, stop)
    assert os.WIFSTOPPED(os.waitpid(command.pid, os.WUNTRACED)[1])
    until_it_is("T")
    send(command.pid, signal.SIGCONT)
    command.send_signal(signal.SIGINT)
    assert heard() == "SIGINT"
command.send_signal(int(sys.argv[1]))
until_it_is("gone", "Z")
print(command.wait())
"""


@pytest.mark.parametrize("last", [signal.SIGTERM, signal.SIGKILL])
def test_where_it_stays_behind_its_signals_and_its_death_are_the_agents(own, container, last):
    first = *container, "--mount-proc", sys.executable, "-c", SIGNALLING_LAUNCHER, str(last.value)
    process = run(own, sys.executable, "-c", SIGNALLED_AGENT, launcher=(*first, ROLLBOOK, "exec"))
    assert process.communicate(timeout=PATIENCE_S) == (f"{-last}\n", "")


SUSPENDING_LAUNCHER = """
import os, pty, signal, subprocess, sys, time

stop, whom, *words = sys.argv[1:]
command = subprocess.Popen(words, stdin=pty.openpty()[1], stdout=subprocess.PIPE, process_group=0)
agent = int(command.stdout.readline())
target = {"command": command.pid, "group": -command.pid, "agent": agent}[whom]
os.kill(target, signal.Signals[stop])
assert os.WIFSTOPPED(os.waitpid(command.pid, os.WUNTRACED)[1])
while open(f"/proc/{agent}/stat").read().rpartition(") ")[2][0] != "T":
    time.sleep(0.01)
os.kill(target, signal.SIGCONT)
command.terminate()
print(command.wait())
"""


@pytest.mark.parametrize("whom", ["command", "group", "agent"])
@pytest.mark.parametrize("stop", ["SIGSTOP", "SIGTSTP"])
def test_on_a_containers_terminal_one_sigcont_ends_a_stop(own, container, stop, whom):
    first = *container, "--mount-proc", sys.executable, "-c", SUSPENDING_LAUNCHER, stop, whom
    process = run(own, sys.executable, "-c", SIGNALLED_AGENT, launcher=(*first, ROLLBOOK, "exec"))
    try:
        assert process.communicate(timeout=PATIENCE_S) == (f"{-signal.SIGTERM}\n", "")
    finally:
        process.kill()


@pytest.mark.parametrize("closed", ["<&-", "<&- >&- 2>&-"])
def test_it_needs_no_standard_streams(own, closed):
    agent = "import os, urllib.request as u; u.urlopen(os.environ['OPENAI_BASE_URL'] + '/responses', b'{}')"
    launcher = "sh", "-c", f'exec "$@" {closed}', "sh", ROLLBOOK, "exec"
    with run(own, sys.executable, "-c", agent, launcher=launcher) as process:
        own.next().answer()
    assert process.returncode == 0


def test_an_agent_that_is_told_to_stop_can_still_call_and_nothing_outlives_it(own):
    agent = """
import os, signal, urllib.request
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
print(os.environ["ROLLOUT_URL"], flush=True)
signal.sigwait([signal.SIGTERM])
urllib.request.urlopen(os.environ["OPENAI_BASE_URL"] + "/responses", b"last words")
"""
    with run(own, sys.executable, "-c", agent) as process:
        idle = socket.create_connection(("127.0.0.1", urlsplit(process.stdout.readline()).port), PATIENCE_S)
        os.killpg(process.pid, signal.SIGTERM)
        assert (last := own.next()).body == b"last words"
        process.kill()
    assert process.returncode == -signal.SIGKILL and last.is_left()
    with idle:
        assert idle.recv(1) == b""


def test_a_checkpoint_holds_only_the_held_call_whose_agent_stayed(scene, book):
    stays, leaves = agents = scene.agents(2)
    with ExitStack() as stack:
        origins = [stack.enter_context(relayed(book, each.rollout, book.urls[0])) for each in agents]
        staying, leaving = (agent.generating(at=at) for agent, at in zip(agents, origins, strict=True))
        (checkpoint := scene.checkpoint()).prepare().ok()
        stays.let_generate(), leaves.let_generate()
        scene.cluster.wait_for_calls("held", 2)
        leaving.close()
        scene.cluster.wait_for_calls("held", 1)
        reading = stack.enter_context(ThreadPoolExecutor(1)).submit(staying.answer)
        checkpoint.commit().ok()
        assert checkpoint.kinds() == {reading.result().id: "held"}
        leaves.wait_for_fates("abandoned")


def test_a_held_reply_that_is_read_only_after_the_commit_is_unconfirmed_in_it_and_not_lost(scene, book):
    agent = scene.agent()
    with relayed(book, agent.rollout, book.urls[0]) as at:
        waiting = agent.generating(at=at)
        (checkpoint := scene.checkpoint()).prepare().ok()
        agent.let_generate()
        scene.cluster.wait_for_calls("held", 1)
        checkpoint.commit().ok()
        call = agent.take(waiting.answer())
        listed = {row["rollout"]: row for row in scene.cluster.get(f"{checkpoint.path}/rollouts").rows()}
        assert (checkpoint.kinds(), listed[agent.rollout]["unconfirmed"]) == ({}, [call])
        assert agent.link(agent.turn(at=at)) == ("verified", call)
        assert agent.fates()[call] == "delivered"


def test_a_request_that_is_too_large_gets_the_workers_refusal(scene, book):
    with relayed(book, "large", book.urls[0]) as at:
        assert (
            fetch("POST", f"{at}/r/large/v1/messages", bytes(2**26 + 1), bearer(book.key("large"))).status
            == 413
        )


def test_it_speaks_https_and_its_call_outlives_a_host(upstream, tmp_path):
    with running_cluster(tmp_path / "run", workers=1, upstreams=[upstream.url], options=["--tls"]) as cluster:
        book, agent, host = Rollbook.from_dir(cluster.dir), Scene(cluster, upstream).agent(), cluster.hosts[2]
        with relayed(book, agent.rollout, host.workers[0]) as at:
            assert "ROLLBOOK_CA" in agent.ask(at=at).json["error"]["message"]
        with relayed(book, agent.rollout, host.workers[0], ROLLBOOK_CA=book.ca) as at:
            first = agent.turn(at=at)
            exchange = agent.generating(at=at)
            host.kill()
            agent.let_generate()
            agent.wait_for_fate(second := exchange.answer().id, "delivered")
        assert agent.link(second) == ("verified", first)
        agent.wait_for_fates("delivered", "abandoned", "delivered")


def test_its_modules_can_be_joined_since_no_two_define_one_name():
    tops = ast.parse(bundle.source()).body
    names = [each.name for each in tops if isinstance(each, ast.FunctionDef | ast.ClassDef)]
    targets = [target for each in tops if isinstance(each, ast.Assign) for target in each.targets]
    names += [each.id for target in targets for each in ast.walk(target) if isinstance(each, ast.Name)]
    assert len(names) == len(set(names)) and "from rollbook" not in bundle.source()


LEAVES_ITS_STREAM = """
import os, pathlib, sys, time
from rollbook.agent import HttpClient

url = os.environ["OPENAI_BASE_URL"] + "/chat/completions"
with HttpClient() as client, client.stream("POST", url, json={"stream": True}) as unread:
    print(unread.status_code)
    for _ in range(2000):  # The relay may pass on a stream's start before it has seen the end.
        if pathlib.Path(sys.argv[1]).read_text().strip():
            break
        time.sleep(0.01)
"""
WHOLE_STREAM = b'data: {"choices":[{"finish_reason":"stop"}]}\n\ndata: [DONE]\n\n'


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The relay notes what it hands to that client.")
def test_a_reply_that_the_http_client_took_and_its_agent_left_is_not_the_last_call(tmp_path):
    note = tmp_path / "last"
    with ExitStack() as stack:
        own = Worker(stack)
        own.listing["workers"] = [own.url]
        agent = sys.executable, "-c", LEAVES_ITS_STREAM, note
        with run(own, *agent, ROLLOUT_LAST_CALL_FILE=str(note)) as process:
            own.next().answer(WHOLE_STREAM, more=RECEIPT + b"Content-Type: text/event-stream\r\n")
            said = process.communicate(timeout=PATIENCE_S)
    if said != ("200\n", "") or "1:c" in own.receipts.queue:
        pytest.fail(f"The agent did not leave its reply unread: {said}, {own.receipts.queue}")
    assert not note.read_text().strip()
