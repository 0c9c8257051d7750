# A back-fill stopped live writes on a small link

**Found by:** An independent review of the manual's promises. After a back-fill of 30 s, every node refused live writes for 133 s, with a budget of 60 s. A wide link refused none.

**Cause:** A back-fill was held when the files of the last outage budget took two thirds of the disk. But a small link holds each file for three times as long, and the last third did not last.

**Fix:** All files count that the link still needs. A back-fill is also held if the live data that will come before it may go would not fit (`plant/room/held_files.h`).
Each node counts the live samples of every tick. The live rate is that of the last seal interval, or the most that the held files kept up for a quarter of their time. The mean over all that time sank in a pause, and an independent test filled the room meanwhile. The window comes from the same forecast as `weir plan` prints.

The rate was at first inferred from the files that had no old sample. Independent tests broke that four times: with a short trial that held back-fills for hours, with one sample of 1970 in every file,
with a pause in live data, and with a back-fill that began just after live data had. A back-fill puts old samples in every file, so the rate stayed at that of the last file before it, however little that held.
A further test found a back-fill that packed eight times better than live data. So a live sample is priced by the files that are nearly all live, and without any by all of the newest file.

Taking the longest window always was rejected: on a wide link and the smallest disk that the manual allows, it would have held every back-fill for good.

Live data that has not begun, or has stopped for longer than files are held, cannot be foreseen. It gets the third of the disk that a back-fill never takes.

**Cost:** A plant whose disk is too small for one window of live data takes no back-fill.

**Test:** `Links/BackFill.*`, `Links/BackFillAfterATrial.*`.
