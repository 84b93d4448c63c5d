"""Lets verl train on a CPU, with a model server that is already running at $MODEL_SERVER.

verl has no platform for CPUs, and starts its model servers on GPUs. With GPUs, none of this is needed.
verl_on_cpu.sh has the settings that load it.
"""

import os
from contextlib import nullcontext
from types import SimpleNamespace

import torch
import torch.distributed
from reload_weights import post, reload_weights
from verl.plugin.platform.platform_cuda import PlatformCUDA
from verl.plugin.platform.platform_manager import PlatformRegistry, set_platform

SERVER = os.environ["MODEL_SERVER"]


def nothing(*_, **__):
    return 0


@PlatformRegistry.register(platform="cpu")
class Cpu(PlatformCUDA):
    device_name = vendor_name = "cpu"
    device_module = SimpleNamespace(
        is_available=lambda: True,
        get_device_name=lambda *_: "CPU",
        mem_get_info=lambda *_: (0, 0),
        get_rng_state=torch.get_rng_state,
        set_rng_state=torch.set_rng_state,
        **dict.fromkeys(["empty_cache", "synchronize", "set_device", "reset_peak_memory_stats"], nothing),
        **{f"{most}memory_{kind}": nothing for most in ("", "max_") for kind in ("allocated", "reserved")},
    )
    set_device = synchronize = empty_cache = set_allocator_settings = manual_seed = manual_seed_all = nothing

    def is_available(self):
        return True

    def current_device(self):
        return "cpu"

    def communication_backend_name(self):
        return "gloo"

    def nvtx_range(self, msg):
        return nullcontext()


def init_one_worker(world_size, timeout, init=torch.distributed.init_process_group, **_):
    """verl would name the CPU's backend twice, and listen on a port that it picked and let go long before."""
    assert world_size == 1, "This example has one worker."
    init("gloo", store=torch.distributed.HashStore(), rank=0, world_size=1, timeout=timeout)


set_platform(Cpu())
torch.distributed.init_process_group = init_one_worker

from verl.workers.rollout.base import _ROLLOUT_REGISTRY, BaseRollout  # noqa: E402
from verl.workers.rollout.replica import RolloutReplica, RolloutReplicaRegistry  # noqa: E402


class Weights(BaseRollout):
    async def update_weights(self, weights, **_):
        reload_weights(SERVER, weights)

    async def resume(self, tags):
        pass

    async def release(self):
        pass


class Server(RolloutReplica):
    async def launch_servers(self):
        self._server_address = SERVER.removeprefix("http://")
        await self.resume_generation()  # A job that was killed may have left it paused.

    async def abort_all_requests(self, reject_request=False):
        post(f"{SERVER}/pause?mode=abort")

    async def resume_generation(self):
        post(f"{SERVER}/resume")


_ROLLOUT_REGISTRY["outside", "async"] = f"{__name__}.Weights"
RolloutReplicaRegistry.register("outside", lambda: Server)
