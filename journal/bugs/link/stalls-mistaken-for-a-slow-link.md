# Stalled uploads could be taken for a slow link

**Found by** benchmarks on a lossy network (outbox-pacing.md).

**Cause.** One slow upload before a stall was enough to look like a growing queue, and the rate was then kept as a ceiling for two minutes.

**Fix.** Three files in a row must have been nearly late.

**Left as it is.** A diode that takes fewer files than `link.files_per_hour` still gets a 64th of the rate for repeats. The plant states the catch-up that this gives, with an alarm that names the setting. If that is too little to heal, it raises `link_too_small`.

**Cost.** None.

**Test.** `OutboxGauge.NorDoStallsThatFollowOneSlowUpload`.
