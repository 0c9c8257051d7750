# `clock accept` took the former, fast time

**Found by** a test on real processes that failed in two of three runs on a busy machine. The audit row named the fast time, 2 s after all clocks had been set right, and `complete_through` stayed withheld.

**Cause.** A replica believes that a peer's clock has gone back only after 2 s, since a late message looks the same. One that heard of the step late took over its peers' doubt while its own median was still fast. The command used the time of whichever replica came last in its list.

**Fix.** The command answers 503 until each open replica withholds a time that lies ahead of its clocks, or until the alarm has been raised. It also does while a replica goes by a time that is over 10 s ahead of most replicas' own clocks.

**What failed.** A first test stepped the clocks one after another, and did not show the bug. It takes a replica that hears nothing for a second. An independent test of the first fix stepped the clocks again while the alarm stood, which turned that guard off.

**Test.** `CompleteThrough.AnAcceptanceJustAfterTheStepGoesByTheNewTime` and `AnAcceptanceJustAfterASecondStepGoesByTheNewTime`.
