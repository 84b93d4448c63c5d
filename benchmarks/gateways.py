"""How to install and start the gateways that rollbook is compared with, each at its cheapest for training."""

import json
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import aiohttp

RUN = "peer"
MOST_ROLLOUTS = 4000
PEERS_PYTHON = (3, 13, 14)


@dataclass
class Launch:
    command: list[str]
    environment: dict[str, str]


class PassThrough:
    name = "pass-through"
    route = "/r/{rollout}"

    def launch(self, port: int, upstream: str, directory: Path) -> Launch:
        return Launch(
            [sys.executable, str(Path(__file__).with_name("pass_through.py")), str(port), upstream], {}
        )

    async def prepare(self, session: aiohttp.ClientSession, upstream: str, callers: int) -> None:
        pass

    async def recorded(self, session: aiohttp.ClientSession, directory: Path, rollout: str) -> int | None:
        """How many of that rollout's calls it stored, if it stores any."""
        return None


class Peer(PassThrough):
    packages: tuple[str, ...]

    def __init__(self, environments: Path) -> None:
        if sys.version_info < PEERS_PYTHON:
            sys.exit("The peers need Python 3.13.14 or later. Use `uv run --python 3.13 benchmarks/cost.py`.")
        python, folder = sys.executable, environments.absolute() / self.name
        self.python = str(folder / "bin/python")
        subprocess.run(["uv", "venv", "-q", "--allow-existing", "--python", python, folder], check=True)
        subprocess.run(["uv", "pip", "install", "-q", "--python", self.python, *self.packages], check=True)


class AgentLightning(Peer):
    """In train mode, with no key to check. Its only store is in memory."""

    name = "agent-lightning"
    packages = ("agentlightning==1.0.2", "uvloop", "httptools")
    route = "/proxy/rollout/{rollout}/attempt/0/mode/train/openai"

    def launch(self, port, upstream, directory):
        options = ["host=127.0.0.1", f"port={port}", "default_proxy.model_name=stub"]
        return Launch([self.python, "-m", "agentlightning.server", *options], {})

    async def prepare(self, session, upstream, callers):
        names = [f"{RUN}-{agent}-{n}" for agent in range(callers) for n in range(MOST_ROLLOUTS // callers)]
        await session.post("/api/models", json=[{"model": "stub", "endpoint": upstream}])
        await session.post("/api/rollouts", json=[{"input": {}, "rollout_id": name} for name in names])

    async def recorded(self, session, directory, rollout):
        async with session.get(f"/api/rollouts/{rollout}/events") as answer:
            return len(await answer.json())


class NemoGym(Peer):
    """Its vLLM model server, with inline token ids and delta records, which are faster than its defaults."""

    name = "nemo-gym"
    packages = ("nemo-gym==0.7.0",)
    route = "/ng-rollout/{rollout}/training-token-capture"

    def launch(self, port, upstream, directory):
        server = {
            "entrypoint": "app.py",
            "host": "127.0.0.1",
            "port": port,
            "base_url": upstream,
            "api_key": "none",
            "model": "stub",
            "return_token_id_information": True,
            "request_prompt_and_generation_token_ids": True,
            "uses_reasoning_parser": True,
        }
        config = {
            "policy_model": {"responses_api_models": {"vllm_model": server}},
            "token_id_capture": {"enabled": True, "dir": str(directory / "captures"), "delta_records": True},
            "head_server": {"host": "127.0.0.1", "port": port + 1},
            "dry_run": False,
        }
        environment = {"NEMO_GYM_CONFIG_DICT": json.dumps(config), "NEMO_GYM_CONFIG_PATH": "policy_model"}
        return Launch([self.python, "-m", "responses_api_models.vllm_model.app"], environment)

    async def recorded(self, session, directory, rollout):
        return len((directory / "captures" / f"{rollout}.tokens.jsonl").read_bytes().splitlines())
