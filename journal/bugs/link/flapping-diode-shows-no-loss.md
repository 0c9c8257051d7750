# A diode that lost half of all files showed no loss

**Found by** an independent test of the link: 2.5 s dead and 2.5 s well gave `LOSS 0.00%`, and no alarm.

**Cause.** A run of over 25 lost files was left out as an outage, however often it came.

**Fix.** Four such runs among the last 2,000 files all count, each for at most 500 files. Fewer are still outages, which have their own budget.
The alarm also took flapping for a rate limit, and advised `link.mbit=0.1`. Files that are lost after eight in a row have crossed are no longer a sign of one.
A plant that writes a file only every 10 s is no longer called silent between two.

**Cost.** Four real outages within two and a half minutes of files raise `loss_over_budget`.

**Test.** `LinkAlarms.ADiodeThatFlapsLosesFilesButOneOutageIsNoLoss`.
