# A resumed plant's gap gave no resend code

**Found by** a unit test, once two fixes had come together. A plant that was resumed with its memory filled the start of a gap, and went idle. The chain stayed `silent`, without the code that makes such a plant show its fork.

**Cause.** A gap's age had been made to stand still as soon as files pause, so that a second outage makes no gap overdue. That also stopped the second of grace for a gap which the plant no longer sends.

**Fix.** That second passes whether or not files pause.

**Test.** `IdleResumedPlant.WithTheSnapshotsClockItsResendCodeLeadsToTheFork`.
