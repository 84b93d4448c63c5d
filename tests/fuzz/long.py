"""Coverage-guided fuzzing of one target. Arguments after its name go to libFuzzer.

uv run --with atheris python -m tests.fuzz.long chat -max_total_time=120
"""

import logging
import sys
import tempfile
from pathlib import Path

import atheris

with atheris.instrument_imports(include=["rollbook"]):
    from tests.fuzz.targets import TARGETS

if __name__ == "__main__":
    logging.disable()
    run, samples = TARGETS[sys.argv[1]]
    corpus = Path(tempfile.mkdtemp(prefix="rollbook-fuzz-"))
    for number, sample in enumerate(samples):
        (corpus / f"sample-{number}").write_bytes(sample)
    atheris.Setup([sys.argv[0], f"-artifact_prefix={corpus}/", *sys.argv[2:], str(corpus)], run)
    atheris.Fuzz()
