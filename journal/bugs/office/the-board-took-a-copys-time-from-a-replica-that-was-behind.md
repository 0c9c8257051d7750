# The board took a copy's time from a replica that was behind

**Found by** reading. The gates had a guard against this, which was deleted with them and with its test. No release has the first cause below.

**What happened.** One replica was behind, and heard the heartbeats of an idle copy of the plant. The others had later rows. Reads of those rows then gave the copy's `complete_through`, 18 s past writes that had never arrived.

**Causes.**

1. The tally took a time from any earlier position of a replica, since "what is complete stays so as it grows". A heartbeat's time holds only if no row follows within it. A replica checks that as it moves on, but its report still had the old position and time. For an inherited chain, the replica did not even have to catch up.
2. That check passed over a boundary with the same log time as the one before it, so the replica kept the copy's time.

**Fix.** A time counts only for the very point at which a replica reported it. The check passes over only the same boundary.

**Tests.** The three of `IdleCopyBesideALaggard` failed before. The one with a single span also failed with the first fix alone. `tally_test.cc` has the rule for a shown and an inherited chain.

**A wrong guess.** The first test of a shown chain passed without a fix. Its replica caught up in several steps, and had dropped the old position before it had the point.

**What remains.** A copy that is heard while the board's point is still where the copy stands gives its time to that point, as before the board. It is withheld once a later row has raised the doubt.
