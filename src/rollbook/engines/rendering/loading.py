"""Loading a model's tokenizer and settings."""

import os
from pathlib import Path
from typing import Any

import msgspec

from rollbook.config import ConfigError
from rollbook.engines.rendering.format import Format
from rollbook.system import paths

# Each of a host's workers would otherwise start three threads a core, and advise installing PyTorch.
_QUIET = {
    "TOKENIZERS_PARALLELISM": "false",
    "FASTOKENS_BPE_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "TRANSFORMERS_NO_ADVISORY_WARNINGS": "1",
}


def load_format(tokenizer: str, renderer: str | None) -> Format:
    """Blocks for seconds, and may download. Raises `ConfigError`."""
    os.environ.update(_QUIET | dict(os.environ))
    try:
        from rollbook.engines.rendering.family import Family, family_of

        if (family := renderer or family_of(tokenizer)) not in (None, "template"):
            return Family(tokenizer, str(family))

        from rollbook.engines.rendering.template import Template

        return Template(tokenizer)
    except ImportError as error:
        raise ConfigError(f"Token-in mode needs `pip install 'rollbook[tokens]'`: {error}.") from error
    except Exception as error:  # Between them, the libraries and the hub raise every kind.
        raise ConfigError(f"Cannot use the tokenizer {tokenizer!r}: {error}") from error


def generation_config(tokenizer: str) -> dict[str, Any] | None:
    """The model's own settings, or None if it has none to give. Blocks and raises as `load_format` does."""
    from huggingface_hub import errors, hf_hub_download

    name = "generation_config.json"
    try:
        local = paths.is_directory(Path(tokenizer))
        path = Path(tokenizer, name) if local else Path(hf_hub_download(tokenizer, name))
        return msgspec.json.decode(path.read_bytes(), type=dict[str, Any])
    except (FileNotFoundError, errors.EntryNotFoundError, errors.GatedRepoError):
        return None
    except Exception as error:
        raise ConfigError(f"Cannot read the {name} of {tokenizer!r}: {error}") from error
