# One encoding of each sealed file

The link combines pieces of sealed files, so a new leader must send the very bytes that the last one did. The
codec is deterministic, but nothing enforced that across a change of release or a node's bad memory.

| Option (only the last was built) | Why, or why not |
|---|---|
| Keep files as before, log their fingerprints afterwards, and have the sender skip those not yet confirmed | Every fingerprint must outlive the log's trimming, 43,200 in 30 days, and every pull and repair must check one. A wrong file may be the only copy by the time it is known to be wrong |
| Let only the leader seal | A follower would depend on its leader's speed, and an election would not settle whose file counts |
| **Name a file only once the log has its fingerprint** | Any file in any store is then right, by induction. The sender, pulls and repairs are unchanged, and nothing is stored: a node that lacks a file replays the log from before it |

It costs one small entry a seal, and a seal now needs a quorum. A plant of one node skips it.

Two traps showed while designing it. Applying pauses while sealing is behind, and the seal would then wait for
an entry that is never applied; so the pause lifts while a fingerprint is proposed. And the winner's only holder
may die, with bytes that nobody can make again; so after 10 s a node overrules it with a register. That is
the one case in which two encodings can be sent, one after the other. The span's checksum rejects a mixture.
A node that holds the overruled file gives it up only once a peer reports the right one, or three nodes
could each discard theirs.

The tests feed the agreement false fingerprints. None has two real codecs.
