# `audit` went back in a split

An independent test of the office found it.

**How it showed.** Two voters were split from four nodes, so both sides were a quorum. `weir token add` succeeded on one side. On the
other the token got 401, and `audit` lacked the row.

**Cause.** Only revocations waited until every quorum knew of them.

**Fix.** Adding a token or a key is refused while the missing nodes could be a quorum, and otherwise waits as a revocation does. Draining
and overriding cannot wait, since they are what mends an office with many dead nodes. So a read of `audit` asks the voters, and needs
two that have the very version that it shows.

**Cost.** With two voters down, `audit` answers 503. With most nodes down, the dead must be drained before a token or key is added.

**Test.** `Kinship.InASplitWithTwoQuorums*`.
