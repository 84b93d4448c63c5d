"""Comparing the client's samples, which come packed, with those that the JSON gives."""

import json
from dataclasses import fields

import numpy as np

from rollbook import Sample


def from_json(cluster, path):
    answer = cluster.get(path)
    assert answer.status == 200, answer
    return [Sample.from_json(json.loads(line)) for line in answer.body.splitlines()[:-1]]


def exactly(samples):
    def plain(value):
        if isinstance(value, np.ndarray):
            return value.dtype, value.shape, value.flags.writeable, value.tobytes()
        return repr(value)

    return [{each.name: plain(getattr(sample, each.name)) for each in fields(Sample)} for sample in samples]
