# A gateway dropped a plant's files under a key that a restored office had forgotten

**Found by** an independent test of the operator's tools. A plant's key was changed after the last backup, and the office was restored on new machines. Until the key was added again, the gateway dropped that plant's files, and that time counted as an outage.

**Cause.** The gateway took any key that had left the office's list as revoked.

**Fix.** With its keys, an office now gives the ids of those that were revoked or retired. The gateway goes on taking files under any other key that vanishes, and raises `files_not_enrolled`.
The office still checks each span by its own keys. The gateway gives such a key up once the office adds another for that source, since whoever restored it may have left a stolen key out on purpose.

**What failed on the way.** An independent test of that fix added the new key before the gateway had reached the restored office. The gateway then kept the old one for good.
Any key that is new to it now counts, unless the office once called it revoked or retired: such a key has only come back with the backup. The gateway saves those ids.

**Cost.** Until the key is added, the gateway offers spans that the office refuses, ever more rarely. An office of release 0.4.0 does not give the ids, so the gateway drops a key that it lacks, as before.

**Tests.** `GatewayOfARestoredOffice.*`.
