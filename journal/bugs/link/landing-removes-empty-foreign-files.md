# The office deleted other programs' empty files

**Found by** an independent test of the link: a marker file, and a log that had yet to be written.

**Cause.** A short file counted as a torn diode file if the magic began with it, and the magic begins with the empty string.

**Fix.** A file of under three bytes is Weir's only by its name. It is looked at again once a second.

**Cost.** A diode file that is both renamed and cut to nothing stays in the folder.

**Test.** `Landing.LeavesEmptyAndTinyFilesOfOtherPrograms`.
