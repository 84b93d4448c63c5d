// The token travels only in a header. A URL would reach logs and history, and a cookie would go to every
// other port of this host.

const KEY = "rollbook-token";
const PATIENCE_MS = 15000;
const SLOW_MS = 4500;

export const signedIn = () => sessionStorage.getItem(KEY) !== null;
export const signIn = (token) => sessionStorage.setItem(KEY, token);
export const signOut = () => sessionStorage.removeItem(KEY);

export const get = async (path) => parse(await (await ask(path)).text());

// An agent in Python may send NaN or Infinity, which JSON lacks. They are shown as strings.
function parse(text) {
  try {
    return JSON.parse(text);
  } catch {
    return JSON.parse(text.replace(/"[^"\\]*(?:\\.[^"\\]*)*"|(NaN|-?Infinity)/g, (all, word) => (word ? `"${word}"` : all)));
  }
}

// A listing's rows, with its last line as `last`. It fails unless that shows that they all came.
export async function lines(path) {
  const rows = (await (await ask(path)).text()).trim().split("\n").map(parse);
  const last = rows.pop();
  if (last.count !== rows.length) throw new Error(last.error?.message ?? "The list broke off.");
  return Object.assign(rows, { last });
}

// For figures that change slowly. The function that it returns asks for a path at most once in `SLOW_MS`.
// A failure leaves the last answer shown, and the verdict says what is wrong.
export function slowly(show) {
  let wanted, due;
  return async (path) => {
    if (path === wanted && performance.now() < due) return;
    [wanted, due] = [path, Infinity];
    const answer = path && (await get(path).catch(() => null));
    if (path !== wanted) return;
    due = performance.now() + SLOW_MS;
    if (answer) show(answer);
  };
}

async function ask(path) {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(KEY)}` },
    cache: "no-store",
    signal: AbortSignal.timeout(PATIENCE_MS),
  }).catch(() => {
    throw new Error("This worker does not answer. Every worker serves this page, so try another.");
  });
  if (response.ok) return response;
  const { error } = await response.json().catch(() => ({}));
  const message = error?.message ?? `The answer was HTTP ${response.status}.`;
  throw Object.assign(new Error(message), { status: response.status });
}
