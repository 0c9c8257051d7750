import { byId, el, fill } from "./dom.js";

/**
 * Waits for an answer, and shows its error in `${panel}-note` or its notices in `${panel}-notices`.
 * @param {string} panel
 * @param {Promise<import('./api.js').Answer>} pending
 * @param {(answer: import('./api.js').Answer) => string} show gives the note
 */
export async function present(panel, pending, show) {
  const note = byId(`${panel}-note`);
  note.className = "dim";
  note.textContent = "Running…";
  fill(`${panel}-notices`, []);
  try {
    const answer = await pending;
    fill(
      `${panel}-notices`,
      (answer.notices ?? []).map((notice) => el("p.alarm.warn", notice)),
    );
    note.textContent = show(answer);
  } catch (error) {
    if (!(error instanceof Error) || error.name === "AbortError") return;
    note.className = "problem";
    note.textContent = error.message;
  }
}
