# A diode that scans every few seconds and takes few files was half filled, or far less

**Found by** the project's own tests. With scans every 1 to 3 s and 4 to 12 files a second, the plant used from 1% to 90% of the diode.

**Cause.** The sender gives such a diode fewer and larger files. Three things undid that.

- With those files the diode is hardly idle, so its visits no longer showed. After 150 s the sender forgot that it polls, and began again.
- The search for a spacing could stop short of the widest, a third of the scan. It also gave that up while the rate was still rising.
- A spacing that was too wide left the rate to the largest size of a file.

**Fix.** A known slow poller's visit needs a pause of only 1.5 times a file's crossing, for 3. The search goes up to the widest spacing, and stays there while the rate rises. No spacing is wider than the largest file needs.

Eight such diodes, with scans of 1 to 5 s and 3 to 8 files a second, now carry 86% to 90% after 80 s. One that takes 2 files a second and scans every 3 s carried 59% over the three minutes that follow.

**What failed on the way.** Widening the spacing four times at each step was worse than twice for most.

**Cost.** None.

**Tests.** `FewFilesInEachScan.*`.
