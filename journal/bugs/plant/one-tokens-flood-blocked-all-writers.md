# One token's flood blocked all writers

- **Found by:** Reading, and then an independent test. It was listed as a limit.
- **Showed as:** One token filled the disks with current samples. A collector with another token got 503 until those files could go.
- **Cause:** Room went to whoever came first.
- **Fix:** Each node reports how much each token sends. A token is refused once the room that is left is what the tokens with under half of its rate need, for as long as files are kept.
- **What failed:** Keeping up to a third. An independent test showed that this refused the larger of two steady collectors on a disk that held both.
- **Then:** The same test still saw a refusal during a seal, when the new file and its log are both on the disk. The flood is now judged by that peak.
- **Taken back:** Keeping up to half if the present rates would fill the disk, first in entries' bytes and then in packed ones. An independent test saw a steady main collector refused with half of the disk free, for the sake of a writer of a seventh of the data. Whatever is kept for one token is refused to another, and the main collector has the most to lose.
- **Cost:** A heavy writer can lose a tenth of the room, and just before a seal as much again as that seal's file. With seals of 15 MB on a disk of 100 MB, it was refused for 5 s with a third free. Counting only the larger of the two was tried: it gained little, and left the lighter writers no margin at a seal. Each report has a number for each token that writes.
- **Left:** Writers that share a token, or that first write after the flood, still wait, and so do lighter ones once they have used their tenth. What was saved must be kept, and a lone writer may use the whole disk.
- **Test:** `Flood.AtOneNodeLeavesRoomForAnotherTokenAtAnother` and `SmallDisks.TheMainCollectorIsRefusedOnlyNearTheirEnd`.
