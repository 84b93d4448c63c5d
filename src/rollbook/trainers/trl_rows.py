"""Several samples in one row of a TRL batch.

TRL has one row for each rollout, and its groups, advantages and loss averages all count on that. So a row's
completion holds all of the rollout's samples, and is taken apart again only for the model:

    prompt 1 | response 1, BREAK, prompt 2, BREAK, response 2, ...
"""

from collections.abc import Callable
from itertools import chain, pairwise
from typing import Any

import torch
from torch.nn.utils.rnn import pad_sequence

from rollbook.trainers import images
from rollbook.trainers.replay import mask_rows
from rollbook.trainers.sequences import Sequence, nothing

BREAK = 2**31 - 1
"""It is in no vocabulary, so decoding passes over it."""

Scores = tuple[Any, Any, Any]
"""As TRL has them: logprobs, then entropies and an auxiliary loss if those were asked for."""


class Images(list[Any]):
    """Those of a row, which TRL keeps as one list."""

    def __init__(self, parts: list[Sequence]) -> None:
        self.by_sample = [*map(images.opened, parts)]
        super().__init__(chain.from_iterable(self.by_sample))


def joined(parts: list[Sequence], end: int, *, masks: bool = False) -> dict[str, list[Any]]:
    parts = parts or [nothing(end)]
    ids, mask, logprobs, drawn_from = [], [], [], []
    for index, part in enumerate(parts):
        opening = [BREAK, *part.prompt_ids, BREAK] if index else []
        ids += opening + part.response_ids
        mask += [0] * len(opening) + part.mask
        logprobs += [0.0] * len(opening) + part.logprobs
        drawn_from += [[token] for token in opening] + mask_rows(part) if masks else []
    row: dict[str, list[Any]] = {"prompt_ids": parts[0].prompt_ids, "completion_ids": ids}
    row |= {"env_mask": mask, "logprobs": logprobs}
    return row | {"sampling_mask": drawn_from} if masks else row


def scored_apart(
    score: Callable[..., Scores], ids: Any, attention: Any, width: int, masks: Any, shown: list[Images] | None
) -> Scores:
    """Scores the last `width` columns, each sample in its own context, and within any sampling `masks`.

    It takes one pass of the model however many samples there are, since sharded ranks must keep in step.
    """
    if not (ids == BREAK).any():
        return score(ids, attention, width, sampling_mask=masks, images=shown)
    prompts, responses, places, seen = [], [], [], []
    for row, (tokens, attended) in enumerate(zip(ids, attention.bool(), strict=True)):
        completion = tokens[-width:][attended[-width:]]  # Empty if TRL has masked it as truncated.
        edges = [-1, *(completion == BREAK).nonzero().flatten().tolist(), len(completion)]
        pieces = [slice(before + 1, after) for before, after in pairwise(edges)]
        prompts += [tokens[:-width][attended[:-width]], *(completion[each] for each in pieces[1::2])]
        responses += [completion[each] for each in pieces[::2]]
        seen += shown[row].by_sample[: len(pieces[::2])] or [[]] if shown else []
        places += [torch.arange(each.start, each.stop) + row * width for each in pieces[::2]]

    # One column at least, as in TRL's own batches.
    answers = pad_sequence([*responses, ids.new_zeros(1)], batch_first=True, padding_value=-1)[:-1]
    apart = torch.cat([pad_sequence(prompts, True, -1, padding_side="left"), answers], dim=1)
    at = torch.cat(places).to(ids.device)
    if masks is not None:
        padded = masks.new_full((*answers.shape, masks.size(-1)), -1)
        masks = padded.index_put((answers >= 0,), masks.flatten(0, 1)[at])
    logprobs, entropies, auxiliary = score(
        apart.clamp(min=0), (apart >= 0).long(), answers.size(1), sampling_mask=masks, images=seen or None
    )

    def put_back(values: Any) -> Any:
        return values.new_zeros(len(ids) * width).index_put((at,), values[answers >= 0]).view(-1, width)

    return put_back(logprobs), None if entropies is None else put_back(entropies), auxiliary
