// The token travels only in a header. A URL would reach logs and history, and a cookie would go to every
// other port of this host.

const KEY = "rollbook-token";
const PATIENCE_MS = 15000;

export const signedIn = () => sessionStorage.getItem(KEY) !== null;
export const signIn = (token) => sessionStorage.setItem(KEY, token);
export const signOut = () => sessionStorage.removeItem(KEY);

export async function get(path) {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(KEY)}` },
    cache: "no-store",
    signal: AbortSignal.timeout(PATIENCE_MS),
  }).catch(() => {
    throw new Error("This worker does not answer. Every worker serves this page, so try another.");
  });
  if (response.ok) return response.json();
  const { error } = await response.json().catch(() => ({}));
  const message = error?.message ?? `The answer was HTTP ${response.status}.`;
  throw Object.assign(new Error(message), { status: response.status });
}
