// How sick a chain is, and the pieces that show it.

import { el } from "./dom.js";
import { moment, percent } from "./format.js";

/** Worst first. */
export const STATES = ["forked", "halted", "silent", "repairing", "live"];

/** @param {string} state */
export function toneOfState(state) {
  return { live: "good", repairing: "warn" }[state] ?? "bad";
}

/** @param {Chain} chain */
export function toneOf(chain) {
  return chain.state === "live" && chain.alarms.length > 0 ? "warn" : toneOfState(chain.state);
}

/** @param {Chain} chain */
export function statePill(chain) {
  const alarmed = chain.state === "live" && chain.alarms.length > 0;
  return el(`span.pill.${toneOf(chain)}`, alarmed ? "live, alarm" : chain.state);
}

/** @param {Chain} chain */
export function lossAgainstBudget({ link, budget, alarms }) {
  const over = alarms.some((alarm) => alarm.code.startsWith("loss"));
  return el(
    over ? "span.toned.bad" : "span",
    `${percent(link.loss)} / ${percent(budget?.loss ?? null)}`,
  );
}

/** @param {Chain} chain */
export function plantSummary({ plant }) {
  if (!plant) return el("span.dim", "never heard");
  if (!plant.quorum) return el("span.toned.bad", "no quorum");
  if (plant.nodes_down.length > 0)
    return el("span.toned.warn", `${plant.nodes_down.join(", ")} down`);
  return el("span", `${plant.nodes} up`);
}

/** @param {Alarm} alarm */
export function alarmCard(alarm) {
  // Commands come between backticks.
  const action = alarm.action
    .split("`")
    .map((part, index) => (index % 2 ? el("code", part) : part));
  return el(
    "div.alarm.bad",
    el("p", el("span.toned", alarm.code), " ", alarm.message),
    el("p", el("strong", "Next: "), ...action),
    alarm.resend_code
      ? el(
          "p",
          el("code.resend", alarm.resend_code),
          el("span.dim", ` works until ${moment(alarm.resend_until)}`),
        )
      : null,
  );
}
