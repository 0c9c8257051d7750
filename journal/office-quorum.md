# Which nodes a query must ask, and what a restore may trust

## The problem

Release 0.1.0 let any three office nodes answer a query. Split six nodes evenly, revoke a token on the
half with the voters, and the other half went on serving it. A restore of the whole office brought back every token and key
that was revoked after the backup. And an office that grew from one or two nodes kept one voter, so it could lose a
command, and its first node could answer alone from an old disk.

## The split

Three nodes cannot tell a split from three deaths. So either they stop answering, or the revocation must fail.

| Option | A query needs | A revocation needs | In an even split |
|---|---|---|---|
| Keep the read quorum | any 3 of 6 | 5 of 6 | the command fails, and the token still works |
| Voters only | 2 of 3 voters | the log's commit | closed, but two particular deaths stop every query, in an office of any size |
| **Voters, or most members** | 2 of 3 voters, or 4 of 6 | 2 voters and 3 of 6 | closed |

The third tolerates any two deaths of six. Its price is that three deaths stop all queries if two are voters. With 14 chains, three
deaths leave half of them unreadable in any case. It also lets a source be enrolled with two nodes down, which took five of six before.

Two things would have reopened the hole, and each has a test in `roll_call_test.cc`:

- A voter back on an old disk makes a quorum with one that missed the change. So a starting node counts only once a quorum
  of others has answered it. At first a lost question was repeated only after 500 ms, so replicas could be open before their node
  counted, and killing the next node then left an office of three without a quorum. An upgrade test found that. Questions are now repeated each tick.
- Three nodes of five that missed a sixth being added are still a majority by their own list. So the directory keeps the earlier
  lists of members until no quorum of them can be stale.

## The cost of asking

A voter now asks one peer, and any other node two. Statements that overlap share their questions, and all calls share one timer.
`bench/small_query.py` sends 200 queries a second, one at a time, so it shows no sharing. Three alternating runs on a busy machine:

| For each query, over all nodes | Context switches | CPU ms |
|---|---|---|
| Before this change | 29.7, 30.0, 31.4 | 2.47, 2.34, 2.20 |
| After it | 28.6, 26.2, 28.3 | 2.49, 2.73, 2.25 |
| With no roll call at all | 19.3, 18.0, 19.3 | 2.11, 1.93, 1.77 |
| Later, once messages no longer wake an idle loop | 18.9, 19.6, 18.2 | 1.69, 1.57, 2.10 |
| The same, starting the roll call on the client's thread (dropped) | 19.2, 19.6, 18.0 | 1.81, 1.68, 1.82 |
| The same, with no roll call at all | 12.5, 12.9, 11.5 | 1.57, 1.47, 1.59 |

So this change by itself saves one to four switches, and no CPU time that shows above the noise. I had expected more from the
timers. With the cheaper messages the roll call costs 6.5 switches instead of 11, and 0.1 to 0.5 ms.

A lease would remove the rest: a node that heard a quorum 200 ms ago need not ask. It was not built, because it is wrong
on a virtual machine that is suspended with its clocks. Such a node wakes with a valid lease and a waiting request.

## Restores

No backup can know what came after it, so the knowledge must survive somewhere else. Voiding every token at each restore is safe, but
makes the common restore, onto the same machines, lock everyone out. So each node keeps the last change to each token and key beside its
settings. Entries count their own changes and merge in any order, since the directory's version goes back with the restore. Only a machine
without that file voids what the operator does not name. Its directory is made one version older, so that any survivor overrules it.

Keeping the whole directory there would have been simpler. But a directory with a lineage break that the restored data has not reached
asks replicas to end a history at a position that none of them has.

## Small offices

An office now has one node, or three and more. One node grows by its settings: it waits for every node that they name, and then all start a new log
with three voters. A machine that is reverted whole, settings and all, cannot know that the office grew. The old answer was to listen
for 1.5 s and hope. Now the grown office has a new certificate authority, so clients refuse the reverted machine.

The first version dropped the lone node's log at the growth while a committed command was not yet in its copy of the directory. The end-to-end test
lost a source that way. Every command is now answered only once the copies have it.

## Plants

A write with a revoked token was saved if it waited on a cut-off node that then returned. A node that has not heard the leader for 3 s now first
saves an empty entry, which brings it up to date, and checks the token again. SQL did so already. Doing it for every request would cost a log entry each, so the
revocation instead waits out those 3 s before it returns.

## Files under a revoked key

A node that had missed a key's revocation took files under it, and on its return the other replicas copied them. It happened both to a node that was
cut off, and to one that started with such files in its landing folder.

| Option | Verdict |
|---|---|
| Take files only with a quorum | Three dead nodes would stop every chain |
| Take them, and drop them on learning of the revocation | A store cannot be wound back, so the replica would copy its whole chain again, and its peers might copy from it first |
| Let the revocation fail until every node has it | Honest, but the key goes on working |
| **Take files with a quorum, or with two of the chain's replicas; a revocation must reach one of each** | Chosen |

The price is paid by a node that reaches neither. It used to keep its own replica current for any length of time. Now its landing files wait where they
are. At first its uploads were simply refused, as if it were dead. But a real diode knows one host and cannot be asked again, so after `budget.outage` the
chain halted, though every byte had reached a healthy disk. The same had always been so for a node whose chain had no replica up.

So such uploads are now deferred: kept on the disk, and verified again when the node is back in touch. They still get 503, for a diode that has a second address.

| What to keep | Verdict |
|---|---|
| Whole files | A quarter of a gigabit link fills `office.spool_max` in 35 minutes, far less than the budget that it should outlast |
| Verified packets, in the forwarder's spool | The signature is gone, and a file under a key that was added meanwhile cannot be verified at all |
| **The signed head, and each packet that is new, with holes for the rest** | Chosen. It is still a diode file, so the ordinary intake reads it |

A packet is a repeat if the replicas had all its shards when last heard, or can solve them from packets kept earlier. That is worked out from the labels alone,
and for each key by itself, so that a forged file cannot stand in for a genuine one. Whoever has both a stolen key and a write token can still fill the folder.

In one run of `weir demo` at 30,000 samples/s, with five office nodes killed, a minute brought 52 MB, of which 10.6 MB were kept. The plant's window was
then two minutes long; a full window has more repeats. The chain was current 3.5 s after the nodes had been started. A cut of hours has not been run.

A first version also refused uploads in the moment after a start, before any peer had been heard. The simulator caught that as a lost packet, in one
seed of 2,000. Such a file now waits for up to 3 s.

Here a lease is unavoidable, since asking a quorum about each file would cost lag. It is the 3 s after which a peer counts as down, and the command waits that
out. A node that is frozen *and* cut off still has the rest of its 3 s when it wakes.

## Left open

If every machine is reverted to a snapshot, no bit at the site is younger than the snapshot, so nothing there can know of a later revocation. A clock
that has leapt looks like any long power cut, and voiding all tokens after each of those would lock out the collectors. Only a file outside the snapshots helps.
A plant that loses its `revoked` files too has no `--keep`.
