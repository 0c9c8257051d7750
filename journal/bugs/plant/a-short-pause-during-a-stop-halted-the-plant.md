# A short pause during a stop halted the plant

- **Found by:** An independent test of the plant's core.
- **Showed as:** One node was stopped while another paused for 2 s. The two that were up then saved nothing.
- **Cause:** During a stop, a peer was voted out after 1 s of silence. The pair that remained included the node that was leaving.
- **Fix:** A silent peer has its usual 9 s, and the stop waits for that.
- **Cost:** A stop just after a peer's crash takes up to 10 s in place of 2. No shorter bound is safe: until then a crash and a pause look the same, and a peer that was voted out cannot stand in. The 10 s count from the crash, since a leader that stops keeps the lead until that vote. At first it handed over, and its successor counted anew.
- **Test:** `AShortSilenceDuringAStopLeavesTheTwoThatStayAbleToGoOn` and `AStopWaitsOnlyForTheRestOfADeadPeersTime`.
