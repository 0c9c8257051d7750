# One loop for the logic, a thread for each connection

## The problem

The logic must run in a simulator, from a seed, or its rare faults stay unfound. Around it sit things
that want to block: fsync, DuckDB, libcurl, a client that reads a large result slowly.

## Options

| Option | For | Against |
|---|---|---|
| Pure state machines that return effects, everywhere | the strictest | every module needs a vocabulary of effects and a shell that performs them; the store would have had dozens |
| Coroutines on Asio, everywhere | reads like blocking code | a simulated crash must destroy suspended frames safely, and the simulator would have to be an Asio executor |
| **Callbacks on one loop, behind three interfaces** | a crash is "drop the task queue, destroy the objects" | lifetimes need a guard, and lanes are real threads that the simulator does not interleave |

Only the last was built, so there are no figures for the others. The Raft core alone is a pure state
machine, since its own simulation wants millions of steps.

The edge is blocking: a thread for each connection, parsing with Beast. A plant has tens of collectors
and the office tens of users, so threads are not scarce, and parsing line protocol on the
connection's thread spreads the largest cost over the cores with no further machinery. The price is a
limit of 1,024 connections. Sockets use OpenSSL directly, because Asio's blocking calls ignore socket
timeouts, and PostgreSQL starts TLS in mid-connection.

Peer messages get a connection for each channel, so that a heartbeat never waits behind a sealed
span. They open with an HTTP upgrade, which reuses the port's TLS, token check and limits. The
upgrade names the node that it means to reach: with two names for one address in a config, one disk
could otherwise count twice in a quorum.

There is no orderly shutdown. It would be a second path that production rarely takes when it matters.

## What went wrong

- **Two types of one name.** Modules shared the namespace `weir`, and two of them each had a `Ledger`,
  two a `Draft`. That links without a word, and the leader crashed at its first file. `tools/lint` now
  refuses it.
- **Background lanes at nice 5** were too eager: 84 of them, sealing in the same second on one machine,
  weighed as much as 27 ordinary threads. They run at nice 10.

## Fuzzing

Checksums keep a fuzzer from everything behind them, so the fuzz program links a constant in place of
XXH3; the product has no switch for it. The first run, seven minutes for each target, found nothing:
0.4M inputs of line protocol, 15M log entries, 1.3M spans and 8.5M diode files.
A minute each of peer messages (45,000, sent to running nodes in a dead peer's name) and of PostgreSQL's
inputs (6,000) found nothing either.

## ThreadSanitizer

The `tsan` build ran 52 end-to-end tests: the main job's faults, the office's commands, the store and
PostgreSQL's clients. No node reported a race. The SQL workers reported 1,615, with DuckDB in every
process's stacks and no access in Weir's own code on top. The library is not instrumented, so its atomics
are invisible; those reports were not followed further, and the workers count as unchecked.
