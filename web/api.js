// The node that served this page. The token stays in this tab.

/** @typedef {{columns: string[], rows: unknown[][], notices?: string[]}} Answer */

export class Refusal extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** @param {string} token empty to sign out */
export function setToken(token) {
  sessionStorage.setItem("token", token);
}

export function hasToken() {
  return Boolean(sessionStorage.getItem("token"));
}

/**
 * Keeps every digit of an integer that a double cannot hold, such as time_ns.
 * @param {string} _key
 * @param {unknown} value
 * @param {{source: string}} [context]
 */
function exactly(_key, value, context) {
  if (typeof value !== "number" || Math.abs(value) <= Number.MAX_SAFE_INTEGER) return value;
  if (!context) throw new Error("This browser cannot show 64-bit integers. Cast them to VARCHAR.");
  return /^-?\d+$/.test(context.source) ? BigInt(context.source) : value;
}

/**
 * @param {string} path
 * @param {RequestInit} options
 */
async function call(path, options) {
  const token = sessionStorage.getItem("token") ?? "";
  // The browser would refuse to send it, which looks like a node that does not answer.
  if (/[^ -~]/.test(token)) throw new Refusal(401, "no token has such letters");
  const headers = { Authorization: `Token ${token}` };
  const response = await fetch(path, { ...options, headers });
  const body = JSON.parse(await response.text(), exactly);
  if (!response.ok || body.error) throw new Refusal(response.status, body.error);
  return body;
}

/** @returns {Promise<Status>} */
export function status() {
  return call("status?history=1", { signal: AbortSignal.timeout(4000) });
}

/**
 * Gives a function that runs SQL, and abandons the statement that it ran before.
 * @returns {(statement: string) => Promise<Answer>}
 */
export function sqlLane() {
  let running = new AbortController();
  return (statement) => {
    running.abort();
    running = new AbortController();
    return call("sql", { method: "POST", body: statement, signal: running.signal });
  };
}

/** @param {string} text */
export function literal(text) {
  return `'${text.replaceAll("'", "''")}'`;
}
