# A restored chain was live, and showed nothing new

**Found by** an independent test of the operator's tools. An office was restored without one file from before a lineage break. The chain said
`live`, with a current `complete_through`, and queries stopped at the hole for good. No command helped.

**Cause.** Reads stop in the first incomplete era. State, lag, resends and rulings looked only at the newest.

**Fix.** While an earlier era has a gap, nothing of the newest counts as delivered, and the chain is `repairing` or `halted`. If all later
lineages share that range, the alarm has a resend code, and the plant's sealed spans go to that era. Otherwise `new-lineage` gives the gap up
by inserting a break, so that all after the hole is read as after any skipped gap. Pulls name the puller's breaks, since an era's number can now change.

**Rejected.** A list of holes inside an era would have needed a new case in compaction, backups and every search for a boundary. An empty span
in the hole's place would have needed names that were lost with it.

**What failed.** The resend first stopped where the new lineage begins. That is 0 if the old file there is compacted. It now goes as far as the
histories are shared, and the label of the seal in which they parted tells where to stop asking.

**Cost.** Inserting a break reopens the replicas, so their gates need all three. Later positions can fall, by at most what earlier breaks had added.

**Tests.** `src/office/lineage/earlier_gap_test.cc`.
