# A file that was lost during a slow resend needed a second code

**Found by** an independent test of the link, with `--mbit` at twice the live data on a link of fifty times.

**Cause.** The limit left no room for echoes or repeats, but the window ran on. A lost span had left it by the time that the resend was over.

**Fix.** The window stands still while a resend, or its limit, leaves too little room to heal on a link that otherwise has it.

**Cost.** Plant and office keep their files for that much longer.

**Test.** `LimitedResend.AFileThatIsLostMeanwhileNeedsNoSecondCode`.
