import subprocess

import pytest

from rollbook.stub import draw_of, generate
from tests.stub.support import listening, running_stub
from tests.support.cluster import ROLLBOOK
from tests.support.http import Exchange, fetch
from tests.support.waiting import until

REQUEST = {"model": "any", "messages": [{"role": "user", "content": "Hello"}]}


@pytest.fixture(scope="module")
def url():
    with running_stub() as (url, _):
        yield url


def test_it_answers_as_the_pure_function_says_in_vllms_shape(url):
    expected = generate(REQUEST, seed=7)
    answer = fetch(
        "POST", f"{url}/v1/chat/completions", {**REQUEST, "return_token_ids": True, "logprobs": True}
    ).ok()
    [choice] = answer["choices"]
    assert (answer["prompt_token_ids"], choice["token_ids"]) == (
        expected.prompt_token_ids,
        expected.token_ids,
    )
    assert [entry["logprob"] for entry in choice["logprobs"]["content"]] == expected.logprobs
    assert (choice["message"], choice["finish_reason"]) == (expected.message, "stop")
    assert answer["usage"]["completion_tokens"] == len(expected.token_ids)
    assert answer["usage"]["prompt_tokens"] == len(expected.prompt_token_ids)


def choices(url, **steering):
    request = {**REQUEST, "return_token_ids": True, "logprobs": True, "stub": steering}
    return request, [
        fetch("POST", f"{url}/v1/chat/completions", request).ok()["choices"][0] for _ in range(12)
    ]


@pytest.mark.parametrize("steering", [{}, {"tokens": 1}, {"tool_calls": 2, "reasoning": True}])
def test_replies_that_vary_can_each_be_computed_from_their_text(url, steering):
    request, found = choices(url, vary=True, **steering)
    assert len({choice["message"]["content"] for choice in found}) == len(found)
    for choice in found:
        expected = generate(request, seed=7, draw=draw_of(choice["message"]))
        assert (choice["message"], choice["token_ids"]) == (expected.message, expected.token_ids)
        assert [entry["logprob"] for entry in choice["logprobs"]["content"]] == expected.logprobs


def test_replies_vary_by_default_only_if_the_stub_was_started_so(url):
    def distinct(url, **steering):
        return len({choice["message"]["content"] for choice in choices(url, **steering)[1]})

    with running_stub("--vary") as (varying, _):
        assert (distinct(url), distinct(varying), distinct(varying, vary=False)) == (1, 12, 1)


def test_tokens_come_only_when_asked_for(url):
    answer = fetch("POST", f"{url}/v1/chat/completions", REQUEST).ok()
    assert (
        answer["prompt_token_ids"]
        is answer["choices"][0]["token_ids"]
        is answer["choices"][0]["logprobs"]
        is None
    )


@pytest.mark.parametrize(
    ("body", "status", "cause"),
    [
        (b"{", 400, "truncated"),
        ({"model": "any"}, 400, "messages"),
        ({**REQUEST, "stub": {"latency": 1}}, 400, "latency"),
        ({**REQUEST, "stream": True}, 400, "stream"),
        ({**REQUEST, "stub": {"status": 429}}, 429, "429"),
    ],
)
def test_errors_name_their_cause(url, body, status, cause):
    answer = fetch("POST", f"{url}/v1/chat/completions", body)
    assert answer.error == (status, status)
    assert cause in answer.json["error"]["message"]


def test_a_disconnect_cancels_and_every_process_counts(url):
    def stats():
        return fetch("GET", f"{url}/stats").ok()

    before = stats()
    slow = [
        Exchange("POST", f"{url}/v1/chat/completions", {**REQUEST, "stub": {"latency_s": 600}})
        for _ in range(20)
    ]
    until(lambda: stats()["in_flight"] == 20, stats)
    for exchange in slow:
        exchange.close()
    until(lambda: stats()["in_flight"] == 0, stats)
    assert stats() == {**before, "requests": before["requests"] + 20, "cancelled": before["cancelled"] + 20}


def test_a_request_that_has_arrived_is_generating_only_once_a_pause_would_abort_it():
    with running_stub("--engine=sglang") as (url, _):

        def stats():
            return fetch("GET", f"{url}/stats").ok()

        endless = {**REQUEST, "stub": {"latency_s": 86_400}}
        begun = Exchange("POST", f"{url}/v1/chat/completions", endless)
        unread = Exchange("POST", f"{url}/v1/chat/completions", endless, slow=True)
        until(lambda: (now := stats())["in_flight"] == 2 and now["generating"] == 1, stats)
        fetch("POST", f"{url}/pause_generation").ok()
        assert begun.answer().json["choices"][0]["finish_reason"] == "abort"
        unread.finish()
        fetch("POST", f"{url}/continue_generation").ok()
        until(lambda: stats()["generating"] == 1, stats)
        unread.close()
        until(lambda: stats()["generating"] == 0, stats)


def test_a_second_stub_does_not_share_the_port(url):
    command = [ROLLBOOK, "stub", "--port", url.rpartition(":")[2], "--processes=2"]
    second = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert second.returncode == 1
    assert "already in use" in second.stderr


def test_no_process_outlives_a_killed_stub():
    with running_stub() as (url, process):
        process.kill()
        until(lambda: not any(listening(url) for _ in range(10)), "the port to close")
