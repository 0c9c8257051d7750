# A back-fill stopped live writes on a small link

**Found by:** An independent review of the manual's promises. After a back-fill of 30 s, every node refused live writes for 133 s, with a budget of 60 s. A wide link refused none.

**Cause:** A back-fill was held when the files of the last outage budget took two thirds of the disk. But a small link holds each file for three times as long, and the last third did not last.

**Fix:** All files count that the link still needs. A back-fill is also held if the live data that will come before the oldest may go would not fit (`plant/held_files.h`). The live rate is taken from
the files that have no old sample, and the window from the same forecast as `weir plan` prints.

An independent test of the fix wrote a trial of 20 s into a new plant, and back-fills were then held for hours on an empty disk. The rate now follows the newest such file down, and is nil once none comes.
That test also put one sample of 1970 in every file, which left no rate at all. It is then that of the lightest file with current samples.

Taking the longest window always was rejected: on a wide link and the smallest disk that the manual allows, it would have held every back-fill for good.

**Left:** The live rate is only inferred from files. A back-fill that begins just after a pause finds it nil, and gets the room that it had before this fix (`Links/BackFillAfterAPause.*`).
A later independent test also stopped live writes with no pause, for a cause not yet found. Counting live bytes as they are let in has not been tried.

**Cost:** A plant whose disk is too small for one window of live data takes no back-fill.

**Test:** `Links/BackFill.*`, `Links/BackFillAfterATrial.*`.
