# A diode that shuffled its files showed 81% loss

**Found by:** An independent test of the link's fixes, with a diode that sent each scan in the order of its listing.

**Cause:** Each jump ahead counted as an outage, and four of those as a diode that flaps. Files that came after a jump were never taken off.

**Fix:** A late file is taken off, also from an outage or from before one.

**Cost:** None.

**Test:** `ShuffledFiles.AreNoLoss`.
