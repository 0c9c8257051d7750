// The node that served this page. The token stays in this tab.

/** @typedef {{columns: string[], rows: unknown[][], notices?: string[], error?: string}} Answer */

export class NoAnswer extends Error {
  constructor() {
    super("This node does not answer. Wait for it, or open another.");
  }
}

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
 * The response, if it is a success.
 * @param {string} path
 * @param {RequestInit} options
 */
async function call(path, options) {
  const token = sessionStorage.getItem("token") ?? "";
  // The browser would refuse to send it, which looks like a node that does not answer.
  if (/[^ -~]/.test(token)) throw new Refusal(401, "no token has such letters");
  const headers = { Authorization: `Token ${token}` };
  const response = await fetch(path, { ...options, headers }).catch((error) => {
    throw error instanceof TypeError ? new NoAnswer() : error;
  });
  if (!response.ok) throw new Refusal(response.status, (await response.json()).error);
  return response;
}

/** @returns {Promise<Status>} */
export async function status(/** @type {string[]} */ historyOf) {
  const path = `status?history_of=${encodeURIComponent(historyOf.join())}`;
  return (await call(path, { signal: AbortSignal.timeout(4000) })).json();
}

/**
 * Starts a statement, and leaves its answer unread.
 * @param {string} statement
 * @param {AbortSignal} signal
 * @param {Record<string, string>} [parameters] of the URL
 */
export function startSql(statement, signal, parameters) {
  const query = new URLSearchParams({ format: "console", ...parameters });
  return call(`sql?${query}`, { method: "POST", body: statement, signal });
}

/**
 * For the page's own statements, whose answers are small. Numbers become doubles.
 * @param {string} statement
 * @param {AbortSignal} signal
 * @param {Record<string, string>} [parameters]
 * @returns {Promise<Answer>}
 */
export async function sql(statement, signal, parameters) {
  return whole(await (await startSql(statement, signal, parameters)).json());
}

/**
 * An error that comes after the first rows were sent ends the answer, whose status was a success.
 * @param {Answer} answer
 */
export function whole(answer) {
  if (answer.error !== undefined) throw new Error(answer.error);
  return answer;
}

/** Gives a function that aborts the signal that it gave before, and gives a new one. */
export function signalLane() {
  let running = new AbortController();
  return () => {
    running.abort();
    running = new AbortController();
    return running.signal;
  };
}

/** @param {string} text */
export function literal(text) {
  return `'${text.replaceAll("'", "''")}'`;
}
