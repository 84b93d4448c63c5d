// Lays a rollout's calls out as a tree: one row each, in order of arrival, and a lane for each branch.

// Returns, for each call, its lane, its depth, and the row that it hangs from, if any.
export function layOut(calls) {
  const rows = new Map(calls.map((call, row) => [call.id, row]));
  const nodes = calls.map(({ parent }, row) => ({ row, from: rows.get(parent.id), length: 1, end: row }));
  // The longest branch stays in its parent's lane, so that the main line is straight.
  const weight = ({ row, length }) => length + (calls[row].fate === "delivered") / 2;
  for (const node of nodes.toReversed()) {
    const parent = nodes[node.from];
    if (parent && (!parent.mainChild || weight(node) > weight(parent.mainChild))) {
      Object.assign(parent, { mainChild: node, length: node.length + 1, end: node.end });
    }
  }
  const busyUntil = [];
  for (const node of nodes) {
    const parent = nodes[node.from];
    node.depth = (parent?.depth ?? 0) + 1;
    if (parent?.mainChild === node) {
      node.lane = parent.lane;
    } else {
      const free = busyUntil.findIndex((end) => end < (node.from ?? node.row));
      node.lane = free < 0 ? busyUntil.length : free;
      busyUntil[node.lane] = node.end;
    }
  }
  return nodes;
}
