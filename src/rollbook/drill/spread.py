from dataclasses import dataclass


@dataclass
class Spread:
    count: int
    p50: float
    p99: float
    p999: float
    max: float

    @classmethod
    def of(cls, values: list[float]) -> "Spread":
        ordered = sorted(values) or [0.0]
        p50, p99, p999 = (ordered[int(share * len(ordered))] for share in (0.5, 0.99, 0.999))
        return cls(len(values), p50, p99, p999, ordered[-1])
