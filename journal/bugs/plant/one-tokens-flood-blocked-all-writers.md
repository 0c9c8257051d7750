# One token's flood blocked all writers

- **Found by:** Reading, and then an independent test. It was listed as a limit.
- **Showed as:** One token filled the disks with current samples. A collector with another token got 503 until those files could go.
- **Cause:** Room went to whoever came first.
- **Fix:** Each node reports how much each token sends. A token is refused once the room that is left is what the tokens with under half of its rate need, for as long as files are kept.
- **What failed:** Keeping up to a third. An independent test showed that this refused the larger of two steady collectors on a disk that held both.
- **Cost:** A heavy writer can lose up to a tenth of the room. Each report has a number for each token that writes.
- **Left:** Writers that share a token, or that first write after the flood, still wait. What was saved must be kept, and a lone writer may use the whole disk.
- **Test:** `AFloodAtOneNodeLeavesRoomForAnotherTokenAtAnother`.
