# Signing in with a company account

Every person needed a token that someone had to remember to revoke. Amending a bill needed the whole `admin` role. A company's usual server certificate passed `weir check` and then stopped the site, since nodes also show theirs as clients.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| What a node keeps of a person | Nothing. It checks the issuer's token at each request, and remembers the verdict by the token's hash | A Weir token for each sign-in. Each would be an entry in the directory, and a standby would need them too |
| How a leaver's token ends | It counts for `signin.lasts` after it was issued, whatever its own expiry | Asking the issuer about each token, which most issuers do not offer for ID tokens, and which puts the issuer in the way of every query |
| Who redeems the console's code | The node. The page's policy still allows no other host, and the issuer needs no rules for other origins | The page itself |
| The library | cjose, which reads the issuer's keys as they are published | Debian 12's libjwt, which takes only PEM. We would have had to convert keys ourselves |
| Several groups with scopes | Their union, if one scope holds it exactly, and otherwise a refusal | Joining the lists. A group for one substation and a group for all meters would then have seen everything |
| Which certificate a client gets | By the host name that it asks for | Always the company's. Every gateway and diode would have to change in the same moment |
| Changing the secret and authority | Three rounds of restarts, in which nodes first accept and then show the new ones | Reading them again while running. Connections between nodes last for days, so a restart is what ends the old ones |

A check of a token runs under the listener's lock, so it may never wait for the issuer. A token under an unknown key therefore gets 503 while a thread fetches the keys, and 401 only once a fetch that began later has lacked that key.
A fetch that merely came shortly before would have refused the first users of a new key.

At first an open session was checked by reading three known flags for a disabled account. One that had been ended by `pwdEndTime` kept its session. Now the node logs in as the person again, so the directory decides.

A server that hung in the TLS handshake made libldap spin without end, since it heeds a timeout there only in its asynchronous mode. Nor did it try the next server. Weir now connects first, begins TLS in that mode, and tries the servers itself.

## What is left

Only OpenLDAP and oidc-provider were run. Groups within groups, and issuers that give a link in place of a long list of groups, are not followed.
