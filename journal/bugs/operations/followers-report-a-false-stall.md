# Followers raised a false `outbox_stalled`

**Found by** an independent check of the clients' record, 30 s after a blip of the diode's server.

**Cause.** A follower remembers a failure for 30 s, so that it is not handed the lead, and the alarm took that for a stall of 30 s.

**Fix.** Only a node that sends reports a stall.

**Cost.** None.

**Test.** `BadDiode.AFollowerReportsNoStallAfterABlip`.
