// Signing in at the company's OpenID Connect issuer, by the code flow with PKCE. The node redeems
// the code, so that this page talks to no other host.

import { setToken } from "./api.js";

/** @typedef {{authorize?: string, client_id: string, scope: string, error?: string}} Issuer */

const here = location.origin + location.pathname;

/** @param {Uint8Array} bytes */
function base64url(bytes) {
  const text = btoa(String.fromCharCode(...bytes));
  return text.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}

function randomText() {
  return base64url(crypto.getRandomValues(new Uint8Array(32)));
}

/** @returns {Promise<Issuer>} with neither `authorize` nor `error` if the office has none */
export async function findIssuer() {
  return (await fetch("sign-in")).json();
}

/** Leaves this page, to which the issuer comes back with a code. */
export async function goToIssuer() {
  const issuer = await findIssuer();
  if (!issuer.authorize) throw new Error(issuer.error);
  const trip = { state: randomText(), verifier: randomText(), hash: location.hash };
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(trip.verifier));
  const url = new URL(issuer.authorize);
  const asked = {
    response_type: "code",
    client_id: issuer.client_id,
    scope: issuer.scope,
    redirect_uri: here,
    state: trip.state,
    code_challenge: base64url(new Uint8Array(digest)),
    code_challenge_method: "S256",
  };
  for (const [name, value] of Object.entries(asked)) url.searchParams.set(name, value);
  sessionStorage.setItem("trip", JSON.stringify(trip));
  location.assign(url);
}

/** @param {Record<string, string>} headers the grant */
async function redeem(headers) {
  const response = await fetch("sign-in", { method: "POST", headers });
  const answer = await response.json();
  // Only a refusal is for good. After any other failure, the renewal is tried again.
  if ([401, 403].includes(response.status)) forgetRenewal();
  if (!response.ok) throw new Error(answer.error);
  setToken(answer.token);
  const refresh = answer.refresh ?? headers["Weir-Refresh"];
  const at = Date.now() + answer.lasts_ms / 2;
  sessionStorage.setItem("renewal", JSON.stringify(refresh ? { refresh, at } : null));
}

/** Ends a trip to the issuer, if this page was opened by one. */
export async function comeBack() {
  const query = new URLSearchParams(location.search);
  if (!query.has("state")) return;
  const trip = JSON.parse(sessionStorage.getItem("trip") ?? "{}");
  sessionStorage.removeItem("trip");
  history.replaceState(null, "", here + (trip.hash ?? ""));
  if (query.get("state") !== trip.state) throw new Error("that sign-in did not begin in this tab");
  const code = query.get("code");
  if (!code) throw new Error(query.get("error_description") ?? query.get("error") ?? "no code");
  await redeem({ "Weir-Code": code, "Weir-Verifier": trip.verifier, "Weir-Redirect": here });
}

/** Gets a new token once half of this one's time has gone. If that fails, this one runs out. */
export async function renewIfDue() {
  const renewal = JSON.parse(sessionStorage.getItem("renewal") ?? "null");
  if (!renewal || Date.now() < renewal.at) return;
  await redeem({ "Weir-Refresh": renewal.refresh }).catch(console.warn);
}

export function forgetRenewal() {
  sessionStorage.removeItem("renewal");
}
