# Tokens and keys on the board

## The problem

Three things change tokens and keys with no command: a machine's note after a restore, the list of a restore, and an expiry.
The roll call covered them, since each statement compared a digest of all tokens with a quorum. A barrier compares only the board's id. If every data folder is put back, the board goes back too, and only the notes know of a revocation.

## The options

None was measured, since they differ in what they guarantee and not in speed.

| Option | Outcome |
|---|---|
| Put the digest into each barrier | Rejected. Each expiry would stall all statements until the nodes agreed, and for good while the keepers' disks are full |
| A node that knows more refuses those tokens, and tells the clerk. This was the plan | Not enough. A node whose note lacks the revocation passes a barrier before the clerk has recorded it |
| Each node compares digests with most members once, at its start | Not enough. A node that was cut off, and ran on while the others were restored, never compares again. And an office of 24 could not restart a node with 12 down |
| **A keeper answers no barrier until a board has had what it knew at its start** | Chosen. It is one condition in `Core`, and costs a running office nothing |

Any majority of keepers has one that noted the revocation, and that one answers only with a board that has it. A founded board begins with three keepers, which that argument does not cover. So a node brings its seed only once most members have the same digest.

The clerk cannot wait for a barrier before it records what it knows, since none passes until it has.

## What stayed

Whole directories still go from node to node, but only to a node that is starting, or has lagged for 500 ms. An old disk may need one to find its peers. And a node that outlasts a restore of the others' folders passes on its later commands that way.
For that case kinship stays too: such folders keep the board's id, so only the audit trail tells that they have parted.

## Wrong guesses

- A restored node that had heard of a survivor's board brought no seed. If the survivor then died, an override had nothing to go on from. A node now always brings its seed, and only refrains from founding.
- With "most members" in place of "two voters", five of six nodes that were restored with a list could wait for ever. The first three put it in force and then counted as remembering, so the other two waited for the sixth. A node now takes up a list that a peer has in force.
- Most members founded a new board at once, which made a rival of a survivor that was started seconds later. A restored office now waits for every member, or an override.

## The override

An override used to need a quorum's word on its token. It is now needed just when there is no quorum. With the token alone, a revoked admin could have cut one node off and made it the office.
So a node that has not just heard most members or most keepers also asks for the cluster's secret.

## What the board does not end

- A machine whose clocks both stood still takes files under a revoked key for 3 s. A barrier for each arriving file would end that, at the cost of a round of messages on the path of every live span. That was not tried.
- A drill's note at the office's own addresses is the same as that of a real restore. The board's id does not tell them apart, since both found a new one.
