// Lays a rollout's calls out as a tree: one row each, in order of arrival, and a lane for each branch.

// Returns, for each call, its lane, its depth, and the row that it hangs from, if any.
export function layOut(calls) {
  const rows = new Map(calls.map((call, row) => [call.id, row]));
  const spots = calls.map(({ parent }, row) => ({ row, from: rows.get(parent.id), length: 1, end: row }));
  // The longest branch stays in its parent's lane, so that the main line is straight.
  const weight = ({ row, length }) => length + (calls[row].fate === "delivered") / 2;
  for (const spot of spots.toReversed()) {
    const parent = spots[spot.from];
    if (parent && (!parent.heir || weight(spot) > weight(parent.heir))) {
      Object.assign(parent, { heir: spot, length: spot.length + 1, end: spot.end });
    }
  }
  const busyUntil = [];
  for (const spot of spots) {
    const parent = spots[spot.from];
    spot.depth = (parent?.depth ?? 0) + 1;
    if (parent?.heir === spot) {
      spot.lane = parent.lane;
    } else {
      const free = busyUntil.findIndex((end) => end < (spot.from ?? spot.row));
      spot.lane = free < 0 ? busyUntil.length : free;
      busyUntil[spot.lane] = spot.end;
    }
  }
  return spots;
}
