// Requests. Behind `forkhunt dashboard`, each path starts with the token, which the address bar never keeps.

const REQUEST_TIMEOUT_MS = 6000;

// Unlike a cookie, local storage belongs to one port. A coordinator serves the page at "/", with no token.
if (location.pathname !== "/") {
  localStorage.setItem("prefix", location.pathname);
  history.replaceState(null, "", `/${location.hash}`);
}

/** The prefix is read each time, so an open tab adopts the token of a restarted proxy from a newer tab. */
export const resolvePath = (path) => (localStorage.getItem("prefix") ?? "/") + path;

/** Return a successful response. An error from a server has its HTTP `status`. */
export async function fetchResponse(path, signal) {
  const response = await fetch(resolvePath(path), { cache: "no-store", signal });
  if (response.ok) return response;
  const { error = `HTTP status ${response.status}` } = await response.json().catch(() => ({}));
  throw Object.assign(new Error(error), { status: response.status });
}

export async function fetchJson(path, signal) {
  const response = await fetchResponse(`v1/${path}`, AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]));
  const body = await response.json();
  signal.throwIfAborted();
  return body;
}

/** Return the cause of a failed request in a few words. */
export function summarizeError({ message, name, status }) {
  if (/no majority/i.test(message)) return "No majority of storage nodes";
  if (status === 503) return "No coordinator can answer";
  if (status) return message;
  return name === "TimeoutError" ? `No reply in ${REQUEST_TIMEOUT_MS / 1000} seconds` : "The dashboard's server cannot be reached";
}
