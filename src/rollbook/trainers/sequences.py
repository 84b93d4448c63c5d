"""A sample in the shape that trainers share: a prompt, and a response that opens with a trained token."""

import math
from dataclasses import dataclass
from typing import Any

from rollbook.client import RollbookError
from rollbook.client.samples import Candidates, Sample, Span
from rollbook.trainers.episode import Result


@dataclass(frozen=True)
class Sequence:
    prompt_ids: list[int]
    response_ids: list[int]
    mask: list[int]
    logprobs: list[float]
    """This and the mask are as long as the response."""
    calls: int
    truncated: bool
    versions: list[str]
    """Of the weights that generated its trained tokens, or else the oldest that can have."""
    unlabelled: bool = False
    """Some of those tokens have neither, so they may be of any weights, as after a server's restart."""
    sampling_mask: Candidates | None = None
    top_logprobs: Candidates | None = None
    """These two are of the response's tokens."""
    routed_experts: Any = None
    """Of all its tokens but the last."""
    images: tuple[str, ...] = ()
    """As `data:` URLs."""

    @property
    def steps(self) -> list[int]:
        """Of its `versions`. A token whose version names no step counts as step 0's, the oldest there is."""
        steps = [int(version) if version.isdecimal() else 0 for version in self.versions]
        return steps + [0] * self.unlabelled


def nothing(token: int) -> Sequence:
    """For a rollout with no sample, whose reward still counts in its group."""
    return Sequence([token], [token], [0], [0.0], calls=0, truncated=False, versions=[])


def check_media(result: Result) -> None:
    """What a link shows may have changed since, and an agent must not choose what the trainer fetches."""
    for sample in filter(trained_spans, result.samples):
        if sum(url.startswith("data:") for url in sample.images) < len(sample.media):
            raise RollbookError(
                f"{result.rollout} has a link to an image, or audio or the like. Adapters hand over only "
                "text, and images that were sent as `data:` URLs."
            )


def check_temperature(result: Result, sampling: dict[str, Any]) -> None:
    """A trainer scores tokens at its own temperature, so those drawn at another would bias its gradient."""
    wanted = 1 if sampling.get("temperature") is None else sampling["temperature"]
    for sample in result.samples:
        for span in trained_spans(sample):
            used = span.sampling.get("temperature")  # With none, engines take it from the model's files.
            if used is None or not math.isclose(used, wanted, rel_tol=1e-6):
                at = "its server's default temperature" if used is None else f"temperature {used}"
                raise RollbookError(
                    f"{span.call} was drawn at {at}, and the trainer's loss assumes {wanted}. "
                    "Have the agent send `episode.sampling`."
                )


def trained_spans(sample: Sample) -> list[Span]:
    return [span for span in sample.spans if span.trained and span.end > span.start]


def _from(start: int, listed: Candidates | None) -> Candidates | None:
    """No token before `start` is trained on, so none has a list."""
    return listed and Candidates(listed.ids, listed.logprobs, listed.offsets[start:])


def sequences(result: Result, *, masks: bool = False) -> list[Sequence]:
    """With `masks`, for a loss that normalises over those, the logprobs are normalised so too."""
    check_media(result)
    found = []
    for sample in result.samples:
        if not (trained := trained_spans(sample)):
            continue
        start, ids = trained[0].start, sample.token_ids
        ranges = [each for each in sample.weight_versions if each.end > start]
        versions = [str(version) for each in ranges if (version := each.version or each.since)]
        labelled = sum(each.end - each.start for each in ranges if each.version or each.since)
        found.append(
            Sequence(
                prompt_ids=ids[:start].tolist(),
                response_ids=ids[start:].tolist(),
                mask=sample.loss_mask[start:].tolist(),
                logprobs=(sample.logprobs_within_mask if masks else sample.logprobs)[start:].tolist(),
                calls=len(sample.spans),
                truncated=trained[-1].finish_reason == "length",
                versions=versions,
                unlabelled=labelled < sum(span.end - span.start for span in trained),
                sampling_mask=_from(start, sample.sampling_mask) if masks else None,
                top_logprobs=_from(start, sample.top_logprobs),
                routed_experts=sample.routed_experts,
                images=tuple(sample.images),
            )
        )
    return found
