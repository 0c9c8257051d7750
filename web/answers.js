import { NoAnswer } from "./api.js";
import { byId, el, fill } from "./dom.js";

/** @typedef {{note: string, notices?: string[]}} Outcome */

/** @type {Set<string>} panels whose last work failed because the node did not answer */
const unanswered = new Set();

/**
 * Whether the panel still says that the node does not answer. True only once.
 * @param {string} panel
 */
export function wasUnanswered(panel) {
  return unanswered.delete(panel);
}

/**
 * Shows how a piece of work ends, in `${panel}-note` and `${panel}-notices`.
 * @param {string} panel
 * @param {AbortSignal} signal once it is aborted, the panel belongs to later work
 * @param {() => Promise<Outcome>} work
 */
export async function present(panel, signal, work) {
  const note = byId(`${panel}-note`);
  unanswered.delete(panel);
  note.className = "dim";
  note.textContent = "Running…";
  fill(`${panel}-notices`, []);
  try {
    const outcome = await work();
    signal.throwIfAborted();
    note.textContent = outcome.note;
    fill(
      `${panel}-notices`,
      [...new Set(outcome.notices)].map((notice) => el("p.alarm.warn", notice)),
    );
  } catch (error) {
    if (signal.aborted) return;
    if (error instanceof NoAnswer) unanswered.add(panel);
    note.className = "problem";
    // An SQL error ends by quoting its line above a caret, and those two must not wrap.
    const [words, place] = /** @type {Error} */ (error).message.split(/\n+(?=LINE \d+:)/);
    note.replaceChildren(words, place ? el("pre", place) : "");
  }
}
