# A waiting file hid a dismissed plant

**Found by** a test of a restored office's forks. A plant was dismissed by mistake, the fork came back, and the office restarted. `new-lineage` then said for ever that no plant had been heard.

**Cause.** A dismissed plant counts again once its files have come at a living pace for 10 s. One of them waited for the ruling and was offered every second, and each time the count began anew.

**Fix.** While the chain is forked, an older file of the same sender does not restart the count. It costs nothing.

**Test.** `ForgottenHistoryFromInsideTheGap.APlantThatWasDismissedIsHeardAgainAfterARestart`.
