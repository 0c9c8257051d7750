# A ruling deleted a pile of old files

**Found by** an independent test of the link. Files piled up in a landing folder while the office was down, and the plant was then restored.
The pile waited for the ruling, and `new-lineage` deleted it unread with no risk named: 548 of 602 saved samples.

**Cause.** The ruling looked only at what the replicas held.

**Fix.** Each node reports how far the waiting files of each epoch go. If the ruling would retire one that goes beyond the chain, it is refused as
`held-data`, and says to dismiss the fork first, which takes the pile in.

That left three holes. A pile of under 256 files counts as live files, which a forked chain dropped, and so did uploads. A plant that was resumed with its memory shares its
epoch with the pile. And a node that was down reported nothing.

**Second fix.** No threshold decides any more.

- While a chain is forked, each file that goes beyond it is kept in `deferred/`, unless it is known to be the rival's. Replicas keep the live packets of the moment before a node learns of the fork.
- A resumed plant's files are known by their landmarks (`foreign_landmarks.h`). So a dismissal now sets such a plant aside too, and the fork does not come back while the chain is moving.
- The ruling is also refused if any replica has heard the old history go beyond the chain, whether or not the files are in reach.
- A pile that forks the chain again is deleted only after `dismiss-fork --accept held-data`.

**Rejected.** Letting a forked chain go on applying its own history needs no folder. But the office may be following a test clone, whose rows would then stay for good.
Keeping the rival's files as well would fill the disk during every long fork, and `lost-start` already names what that plant cannot send again.

**What failed on the way.** A resumed plant passes for the chain's own for half a second. Finding it out made a replica forget how far it had heard either history, and the ruling named no risk.
The simulator then found a dismissed history that became the chain's own through spans held behind a gap. Its end now counts as heard too.

**Cost.** If both plants ran for a while, following the new one takes two rulings. An old plant that goes on running fills `deferred/`, up to `office.spool_max`.

**Tests.** `Pile.OfTheOldHistoryIsNamedByARulingAndCanBeKept` and `src/office/lineage/late_files_test.cc`. The simulator's and the checker's operators used to accept `held-data` and `lost-start`
unasked. They now accept only what a refusal names, and the simulator checks that a ruling which names nothing keeps all that reached the office.
