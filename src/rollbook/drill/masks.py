"""Whether a sample has the stub's sampling masks. It works on whole arrays, to keep up with a timed run."""

from rollbook.client import Sample
from rollbook.stub.kept import widest_mask


def has_stubs_masks(sample: Sample, top_k: int) -> bool:
    import numpy as np

    if not (mask := sample.sampling_mask):
        return not sample.loss_mask.any()
    trained = np.flatnonzero(sample.loss_mask)
    counts = 1 + (tokens := sample.token_ids[trained]) % widest_mask(top_k)
    if len(mask.ids) != counts.sum() or not np.array_equal(np.diff(mask.offsets)[trained], counts):
        return False
    places = np.arange(len(mask.ids)) - np.repeat(mask.offsets[trained], counts)
    return np.array_equal(mask.ids, np.repeat(tokens, counts) ^ places)
