# One node imposed its directory on the office

An independent test of the operator's tools found two faults with one cause.

**How it showed.** One node was restored from a test office's backup. All nodes took its directory: a substation vanished, and the test
office's admin token worked. And a node that outlasted a restore of the others undid the commands given since.

**Cause.** The copy with the higher version won. But every office counts from 1, and a restored one uses numbers twice.

**Fix.** A copy gives way only to a descendant: one of the same office whose audit trail begins with its own. Each report describes its
sender's copy. Nodes whose copies are foreign or have parted count each other as down, take no call or log message from each other, and
raise `directory_diverged`. Parted copies still merge their tokens and keys. A machine's note is neither merged into another office's
directory, nor overwritten before the node has heard half of its office.

At first such a node still answered SQL, since the replicas that it read counted in its roll call. A test of the fix found that.

An office is known by its origin, which `--keep` no longer changes. Offices that began under 0.1.0 share one origin, so their first
audit rows tell them apart. Two such offices of which one has never had a command still pass for one.

Letting the outvoted node adopt the others' copy was considered. It would have to drop its log and perhaps chains that only it has, so
a person decides.

**Cost.** A survivor that returns after the restored office's first command must be emptied by hand.

**Tests.** `Kinship.ANodeOnAnotherOffices*` and `Kinship.ANodeThatOutlastedARestore*`.
