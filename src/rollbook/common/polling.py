"""How often a reader of endings that has caught up asks again. Its client and its worker both use this."""

_LEAST_S, _MOST_S = 0.1, 0.5
_FOR_EACH_RANK_S = 0.04


def endings_period_s(world: int) -> float:
    """Every rank asks every shard, and each question wakes a keeper. So more ranks ask less often."""
    return min(max(_LEAST_S, world * _FOR_EACH_RANK_S), _MOST_S)
