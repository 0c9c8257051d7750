// node serve.mjs FOLDER: an OpenID Connect issuer, as FOLDER/issuer.json describes it. Its login
// page takes any password. It reads FOLDER/people.json for each token that it gives.
import { readFileSync } from "node:fs";
import { createServer } from "node:https";
import Provider from "../../../.deps/issuer/node_modules/oidc-provider/lib/index.js";

const read = (name) => readFileSync(`${process.argv[2]}/${name}`);
const { url, redirects, keys } = JSON.parse(read("issuer.json"));

const provider = new Provider(url, {
  clients: [
    {
      client_id: "weir",
      token_endpoint_auth_method: "none",
      grant_types: ["authorization_code", "refresh_token"],
      redirect_uris: redirects,
    },
  ],
  jwks: { keys },
  cookies: { keys: ["only for tests"] },
  claims: { openid: ["sub"], profile: ["preferred_username", "groups"] },
  conformIdTokenClaims: false,
  issueRefreshToken: () => true,
  findAccount(_context, name) {
    const groups = JSON.parse(read("people.json"))[name];
    const claims = () => ({ sub: name, preferred_username: name, groups });
    return groups && { accountId: name, claims };
  },
});

// Its own pages would have the browser fetch a font from the internet.
provider.use(async (context, next) => {
  await next();
  if (typeof context.body === "string") context.body = context.body.replace(/@import url.*?;/g, "");
});

createServer({ cert: read("server.crt"), key: read("server.key") }, provider.callback()).listen(
  new URL(url).port,
  "127.0.0.1",
);
