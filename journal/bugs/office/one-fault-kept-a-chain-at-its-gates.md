# One fault kept a chain at its gates

**Found by** an independent test of the office. Every office-wide query got 503, with no end, if a substation was enrolled while one node
was full or had just died, or if a node died near the end of a move.

**Cause.** A replica that had never opened waited for both peers, and the office replaces a dead replica only while the others are open.

**Fix.** The gate asks for as much as before, at a better time.

- A new chain is admitted only once its replicas are open. Until then it has taken no file, so a replica that is down or has failed is
  replaced at once, or left out if there is no spare node.
- A joining replica passes its gate while the leaving one is stopped, and only then takes its place. The peers' answers under that placement
  cover all that the leaving one confirmed. If a peer goes down first, the leaving one goes on.

**Rejected.** Letting a new replica open unasked: a node on an old disk, with an old directory, takes itself for new too.

**Cost.** A move's stop lasts one more round of reports. After such a fault, queries get 503 until the node counts as down, 3 s.

**Tests.** `Gate.ANewChain*` and `Gate.ADeathAtAnyMomentOfAMove*` in `src/office/replica/gate_test.cc`.
