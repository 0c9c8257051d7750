# Draining a voter as another died stopped all commands

The history checker met it, and the manual listed it as a wait.

**How it showed.** A seat moved to its heir, and one of the other two voters died before the heir had heard it. No command worked, not
even a revocation, though the drained voter still ran with its whole log.

**Cause.** To the log, an heir is the old voter on an empty disk, so its gate waits for both peers.

**Fix.** The former holder keeps its last term and position, and the heir takes those in place of one silent peer.

That is safe only while the heir has confirmed nothing itself. An heir that had voted, lost its disk and asked again would get too low a
floor, and cannot tell that it has been there before. So the directory names the heir's process at the move, and only that one asks.
If the former holder is down or has restarted, the heir waits as before: two voters are then away.

**Cost.** One more field in the directory.

**Tests.** `Seat.*`.
