// Signing in, choosing the view, and polling the node.

import { hasToken, Refusal, setToken, status } from "./api.js";
import { comeBack, findIssuer, forgetRenewal, goToIssuer, renewIfDue } from "./company.js";
import { byId } from "./dom.js";
import { moment } from "./format.js";
import { listedSources, showOverview } from "./overview.js";
import { resumeQuery } from "./query.js";
import { followChains, search } from "./sensors.js";
import { plot, resumeTrend } from "./trend.js";
import { loadView, saveView } from "./view.js";

/** A large office is asked less often, so that a page fetches this many chains a second. */
const CHAINS_PER_SECOND = 250;

let lastHeard = "";
let pause_ms = 1000;

/** Loading the page again is the one way to be sure that nothing of the last user's stays. */
function startAfresh() {
  document.body.hidden = true;
  location.reload();
}

function showView() {
  // A link may carry the token after the "#", which a browser never sends.
  if (location.hash.startsWith("#token=")) {
    const wasSignedIn = hasToken() && lastHeard !== "";
    setToken(location.hash.slice("#token=".length));
    forgetRenewal();
    history.replaceState(null, "", "#chains");
    if (wasSignedIn) startAfresh();
  }
  const view = !hasToken() ? "sign-in" : location.hash.startsWith("#data") ? "data" : "chains";
  for (const id of ["sign-in", "chains", "data"]) byId(id).hidden = id !== view;
  for (const link of document.querySelectorAll("a"))
    link.ariaCurrent = String(link.hash === `#${view}`);
  byId("sign-out").hidden = !hasToken();
  if (view === "data" && loadView()) plot();
  saveView();
  search();
}

/** @param {string} why */
function signOut(why) {
  setToken("");
  forgetRenewal();
  if (lastHeard) history.replaceState(null, "", location.hash.split("?")[0]);
  sessionStorage.setItem("why-signed-out", why);
  startAfresh();
}

/** @param {Error} error */
function showSignInProblem(error) {
  byId("sign-in-problem").textContent = `You are not signed in: ${error.message}.`;
}

/** @param {string} problem empty if the node answered */
function showReachability(problem) {
  byId("unreachable").hidden = !problem;
  byId("unreachable").textContent = problem;
  byId("chains").classList.toggle("stale", Boolean(problem));
  if (problem) document.title = "(no answer) Weir";
}

async function poll() {
  if (!hasToken()) return;
  await renewIfDue();
  try {
    const now = await status(listedSources(lastHeard ? undefined : await status([])));
    pause_ms = 1000 * Math.max(1, now.chains.length / CHAINS_PER_SECOND);
    lastHeard = now.time;
    byId("whoami").textContent = `${now.node} · version ${now.version} · ${moment(now.time)}`;
    if (now.nodes.some((node) => node.awaited)) {
      return showReachability("This node has just started, and is waiting to hear the others.");
    }
    showOverview(now);
    followChains(now.chains);
    resumeTrend();
    resumeQuery();
    showReachability("");
  } catch (error) {
    if (error instanceof Refusal && [401, 403].includes(error.status)) {
      const isOfASignIn = error.message.startsWith("this sign-in");
      const ofAToken = "That token is unknown, revoked, or lacks the read role.";
      return signOut(isOfASignIn ? `Sorry, ${error.message}.` : ofAToken);
    }
    const problem =
      error instanceof Refusal ? `gives no status (${error.message})` : "does not answer";
    showReachability(`This node ${problem}; open another. Last heard: ${moment(lastHeard)}.`);
    if (!(error instanceof Refusal)) console.warn(error);
  }
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  setToken(byId("token").value.trim());
  byId("token").value = "";
  showView();
};
byId("company").onclick = () => goToIssuer().catch(showSignInProblem);
byId("sign-out").onclick = () => signOut("");
window.onhashchange = showView;
// The Back button may bring back the page as it was before its user signed out.
window.onpageshow = (event) => event.persisted && startAfresh();

byId("sign-in-problem").textContent = sessionStorage.getItem("why-signed-out");
sessionStorage.removeItem("why-signed-out");
await comeBack().catch(showSignInProblem);
findIssuer().then((issuer) => {
  byId("company").hidden = !issuer.authorize && !issuer.error;
}, console.warn);
showView();
for (;;) {
  await poll();
  await new Promise((wake) => setTimeout(wake, hasToken() ? pause_ms : 100));
}
