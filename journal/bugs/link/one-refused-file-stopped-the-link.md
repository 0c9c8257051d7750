# One refused file stopped the link

**Found by:** An independent test of diodes and old plants. An FTP server took no file of over 2 MB. After one back-fill nothing more crossed, and the lead changed 11 times.

**Cause:** A file that failed was offered again for ever, unless the answer was HTTP's 413.

**Fix:** Heartbeats go between the tries, at random. If five pass while the file never does, it is left out. A diode that says to a small file that it is busy, or has turned out to be, gets far fewer, and four are enough. A large one then halves the size of files, with `files_too_large`. A small one counts as lost.
At first a heartbeat went before every try. An independent test showed that a diode which is busy for a second after each file then got nothing else.

**Cost:** Each such file holds up the link for about 4 s, or 15 s if the diode is known to be busy. For a while its word to a large file counted too, and the link then took up to a minute to find a size that passes.

**Test:** `BadDiode.SoDoesOneThatDoesNotSayWhy`, `BadDiode.AFileThatIsRefusedForItsContentsHoldsUpNoOther`, `BadDiode.OneThatIsBusyAfterEachFileGetsDataAndNotOnlyHeartbeats`.
