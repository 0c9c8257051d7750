# Two tests failed on a starved machine

**Found by** full runs at a load of over 200 on 32 cores. Each failed once. Neither lost data or answered wrongly, and no limit of either was changed.

**The operators' storm** broke `blocked`: a write got 503 after 4.5 s, with no fault at the plant. On two cores beside twelve busy loops it did so again in one run of five.
Just then the syncs of all three plant nodes were slow, and each raised `disk_slow`. So the machine had a fault of which the checker knew nothing, and the plant refused as it should. The first failure's logs were gone.

**`test_a_stalled_diode_that_never_deletes_loses_no_file`** found four files counted as lost. That did not repeat in 19 runs on a starved core, nor with office nodes that paused or started late, so **the cause is not traced**.
The relay drops a file that no office node has taken within 5 s, which would explain it. So would a file that the plant removed unread, which would be a bug.
The test now first compares the plant's count of files with the relay's, so its next failure will say which.
