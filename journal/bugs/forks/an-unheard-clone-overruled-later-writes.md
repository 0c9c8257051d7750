# An unheard clone overruled later writes

**Found by** reading the rule of the seam, and then staged in a unit test. A copy ran beside the plant, unheard, and later took its place. Its earlier writes would have won over the plant's later ones, with no conflict listed.

**Cause.** Two plants counted as having run side by side only if the office had heard both at once.

**Fix.** They also do if the new one's first election was over 2 s before the old one's last write, by both the plants' clocks and the office's.

**Left.** A copy with its memory holds no election, so nothing dates its start.

**Tests.** `NamedRisks.APlantThatRanUnheardBesideTheOldOverrulesNoneOfItsLaterWrites`.
