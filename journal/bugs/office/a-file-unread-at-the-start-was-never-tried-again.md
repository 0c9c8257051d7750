# A file that was unreadable at the start was never tried again

**Found by:** A review of the fix for bad sectors. If one span file gave EIO on all three plant nodes as they started, the plant had no leader and answered no query until a restart, though the disks had long recovered.

**Cause:** Recovery set the file aside to wait for a peer's copy, and no peer had one. Only files that failed later were read again.

**Fix:** The scrub tries the file that is next in line every 5 s, if the disk failed to read it. A copy of it then enters the store as a peer's would, with the same checks. The office's stores do the same.
A file with wrong bytes is not tried again.

**Test:** `Files/UnreadableEverywhere.*`, for the first, a middle and the last file.
