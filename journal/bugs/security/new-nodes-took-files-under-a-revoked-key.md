# New nodes took files under a revoked key

An independent test of the office found it.

**How it showed.** An office of one revoked a key, and was grown. The new nodes started first, stored the plant's files, and queries
then showed rows from after the revocation.

**Cause.** Two nodes that had only their settings counted as each other's witnesses, and opened replicas.

**Fix.** A node that has only its settings takes no file, is no witness, and opens no replica.

Reading the journal showed a second way in. A node that was frozen and cut off kept the rest of its 3 s on waking, and reports that had
waited in its sockets looked new. Each report now says which of the receiver's it answers. After standing still for over half a second, a
node trusts only answers to what it has sent since, or in the last 3 s. A machine that is suspended with its monotonic clock cannot know that it stood
still, and keeps the rest of its 3 s.

**Cost.** At an office's first start, files wait until the voters have met. After a long pause they wait for one exchange of reports.

**Tests.** `Kinship.NodesThatHaveOnlyTheirSettings*` and `Access.ANodeThatWakesFromAFreeze*`.
