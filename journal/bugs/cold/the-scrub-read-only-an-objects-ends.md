# The scrub read only the ends of a cold object

**Found by** an independent reading of the manual's promises. Damage inside an object raised no alarm until a query or a backup met it. By then the plant might no longer have the rows.

**Cause.** The scrub was paced by local bytes, and so checked only what costs about as much as a stub.

**Fix.** The replica that sweeps also reads all objects in turn, from a random place. Its peers check what it finds damaged, as before.
A check of the ends that was already waiting no longer clears a fault that was found between them.

**Cost.** Each chain reads up to 4 TB from the cold store in each `office.scrub_period`, which is under 7 MB/s by default. A larger history takes longer than one period.

**Test.** `ColdFiles.TheScrubFindsDamageInsideAnObject`.
