# Scopes and the access log

Every read token saw everything, and nothing recorded a query or a failed login. Only the chosen designs were built.

## Where a scope is enforced

| Place | For | Against |
|---|---|---|
| A condition added to each statement | little code | each table must remember it. And DuckDB may run `error(key)` before it, which quotes a hidden name |
| The replica, by a snapshot that lacks the other series | hidden names never reach a worker | a list of some 40,000 absent ids in each pin, and a second copy of the names for each scope. A bill would lose its quality field, and so differ by token |
| The two things that a statement is given: its list of sources, and each source's table of names | no table can reach a series in any other way | the worker's memory holds other tokens' data |

The third was chosen. Routes refuse a scoped token unless they declare that they heed scopes, so a new route is closed by default.

Two leaks followed from its drawback. Foreseeing a small scan ran the statement's conditions on all cached names; it is now off for a token with patterns.
And a batch carried stale bytes in the place of a NULL. That showed only when two Arrow answers to one statement differed in a byte. [A worker now serves only one scope](bugs/security/a-worker-served-several-scopes.md).

## The log

One rotating file lets a stranger, or a follower's ten statements a second, push out everyone else's lines. A file for each kind of event stops only the stranger.
So each token has its own files, and the largest holder gives way. The log is not replicated: that would put a consensus round in every query.
