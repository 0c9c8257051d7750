import { byId, el, fill } from "./dom.js";

/** @typedef {{note: string, notices?: string[]}} Outcome */

/**
 * Shows how a piece of work ends, in `${panel}-note` and `${panel}-notices`.
 * @param {string} panel
 * @param {AbortSignal} signal once it is aborted, the panel belongs to later work
 * @param {() => Promise<Outcome>} work
 */
export async function present(panel, signal, work) {
  const note = byId(`${panel}-note`);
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
    note.className = "problem";
    // An SQL error ends by quoting its line above a caret, and those two must not wrap.
    const [words, place] = /** @type {Error} */ (error).message.split(/\n+(?=LINE \d+:)/);
    note.replaceChildren(words, place ? el("pre", place) : "");
  }
}
