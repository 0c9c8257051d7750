# Retention as a floor in the log

**Problem.** Replicas agreed on expiry by a protocol of their own, in their reports. A reach was proposed, written to disk, counted, noted, written again and only then hidden. Each side had
a further protocol for reads, and spare files kept room for the notes. A disk that hung as a file expired made the chain unreadable. The cold tier would have had to delete by that too.

**Choice.** The site's log orders the records. Replicas still work out what the next one should be, by a pure function of their reports, and the leader only checks its version.

| Option | Why not |
|---|---|
| The leader counts the votes itself | It may not hear a majority of a chain's replicas, and in a large office it hears them seldom |
| A command sets the policy, and the settings no longer do | Every site would need an upgrade step, for no gain to it |
| Each statement waits until a new floor has reached a quorum, as for the sensor catalog | All queries of the office would pause for each expiry. A committed floor can be taken from anyone, so the two replicas of a read just swap theirs |
| Each replica also saves the record | That is what made a hung disk stop reads. One saved directory and the gate are enough |
| Every chain gets a record at once | A restored office's directory would then go on by itself, and no longer yield to a node that survived. Chains that keep everything, and those that await confirmation, have none |

**Gone:** proposals on disk, the log time up to which rows aged, the plant's wait for its peers after each read, the wait after copying a thinned file, and the writing of spares.

**The price.** Nothing expires without a leader. The directory changes about hourly, so its log is now trimmed, and its copy has room of its own on a full disk. No floor passes what two replicas have. A floor can be up to a 64th of the retention late.
