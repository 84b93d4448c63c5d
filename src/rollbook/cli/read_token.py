"""`rollbook read-token`."""

from rollbook.cli.connect import DEFAULT_TIMEOUT_S, Config, Dir, Exit, Json, Target, fail
from rollbook.cli.output import print_json


def read_token(directory: Dir = None, config: Config = None, as_json: Json = False) -> None:
    """Print the read-only token, for the status page, Prometheus and whoever only watches.

    It reads everything, messages and samples included. It changes nothing, calls no model and makes no key.
    The cluster need not be running.

    \b
    Examples:
      rollbook read-token --dir run
      rollbook read-token --config rollbook.toml
    """
    target = Target(directory, config, None, DEFAULT_TIMEOUT_S).or_environment()
    if not target.named:
        fail("Name the cluster with --dir DIR or --config FILE.", Exit.USAGE)
    with target.connect(as_json, doing=None) as book:
        token = book.read_token
    if as_json:
        print_json({"read_token": token})
    else:
        print(token)
