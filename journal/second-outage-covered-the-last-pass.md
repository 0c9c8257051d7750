# A second outage covered a small link's last pass

**Found by:** An independent test of the link's fixes. On a link of six times the live data, two outages within the budget left a gap for good. Release 0.2.0 healed it, while its window was young.

**Cause:** A span left the window after one last pass, which is only one chance.

**Fix:** Where the link has room for half another copy or more, a span stays. It is sent again a window later, which no single outage can cover too, unless the overlay still turns. A new leader makes the first pass again from the window's start, since the note has no place for it.

**Cost:** Such a plant needs its files for twice as long, and has fewer echoes. With room for less than a whole copy, the second pass falls behind in the long run and misses spans. A smaller link still has one pass, and so has one whose overlay only just turns. There the chain halts with a resend code if a second outage covers that pass.

**Test:** `LastPass.IsMadeAgainForAnOfficeThatASecondOutageRobbedOfIt`.
