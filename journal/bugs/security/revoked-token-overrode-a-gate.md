# A revoked token could override a plant node's gate

**Found by:** A reading of the manual against the changelog. A node that had missed a revocation took `weir override` from that token.

**Cause:** Every other command asks a quorum, and an override is for want of one.

**Fix:** An override can do nothing until the node hears one peer, and a revocation is on two nodes of three. So the override needs that peer's word. With no peer it waits, and takes effect or lapses when one is heard. An operator needs no further secret.

A node that hears nobody still serves `/status` and `/metrics` to such a token. It cannot tell that token from a valid one, and those pages are how a person finds out what is wrong.

**Cost:** None.

**Test:** `Strangers.AnOverrideByATokenWhoseRevocationTheNodeMissedDoesNothing`, `Strangers.AnOverrideOnANodeThatHearsNobodyTakesEffectOnceItHearsOne`.
