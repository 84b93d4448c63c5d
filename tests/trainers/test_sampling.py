"""The settings that TRL and verl give an agent. Their own classes are in `test_real_trainers.py`."""

from types import SimpleNamespace

import pytest

from rollbook.trainers import sampling


def trl_settings(**given):
    unset = ["top_k", "min_p", "chat_template_kwargs", "generation_kwargs", "vllm_structured_outputs_regex"]
    usual = {"temperature": 1.0, "top_p": 1.0, "repetition_penalty": 1.0, "max_completion_length": 256}
    return sampling.of_trl(SimpleNamespace(**dict.fromkeys(unset) | usual | {"use_vllm": False} | given))


def test_trls_limits_get_their_chat_names():
    found = trl_settings(generation_kwargs={"max_new_tokens": 9, "min_new_tokens": 3})
    assert found == trl_settings() | {"max_tokens": 9, "min_tokens": 3}


@pytest.mark.parametrize(("use_vllm", "sent"), [(True, {"regex": "a+"}), (False, None)])
def test_trls_regex_applies_where_trl_would_apply_it(use_vllm, sent):
    found = trl_settings(use_vllm=use_vllm, vllm_structured_outputs_regex="a+")
    assert found.get("structured_outputs") == sent


@pytest.mark.parametrize(("ignore_eos", "sent"), [(True, {"ignore_eos": True}), (False, {})])
def test_verls_rollout_settings_are_sent(ignore_eos, sent):
    rollout = SimpleNamespace(response_length=9, ignore_eos=ignore_eos)
    found = sampling.of_verl({"top_p": 0.5, "logprobs": True}, rollout, {})
    assert found == {"top_p": 0.5, "max_tokens": 9} | sent


@pytest.mark.parametrize(
    ("given", "named"),
    [
        ({}, []),
        ({"min_p": 0.1}, ["min_p"]),
        ({"top_k": 5, "generation_kwargs": {"top_p": 0.9}}, ["top_p", "top_k"]),
    ],
)
def test_settings_that_truncate_are_named(given, named):
    assert sampling.truncation(trl_settings(**given)) == named
