"""`rollbook demo`."""

from rollbook.cli.drill import Json, conclude, drill_errors


def demo(as_json: Json = False) -> None:
    """Show the six promises holding on a real cluster, in under a minute.

    It starts three hosts on this machine, runs 300 rollouts, takes a checkpoint while clients quit, freeze
    or vanish, kills a host in the middle of the next one, and restores. Then it checks the ledger and the
    samples against what the agents read, and exits 0 only if every promise held.

    \b
    Example:
      rollbook demo
    """
    from rollbook.drill.scenarios import SCENARIOS
    from rollbook.drill.session import perform

    with drill_errors():
        conclude(perform(SCENARIOS["demo"]), as_json=as_json, figures=False)
