# A plant that saved nothing had no alarm

**Found by** an independent test of the core. The switch between a plant's nodes dropped packets of over 1,400 bytes. None of 254 writes was saved in a minute. `/health` gave 503, but neither site had an alarm.

**Cause.** Each leader gave up after about 5 s, and the next began its counts anew. So no follower was ever stalled for the 10 s of `log_voter_down`, and no node lacked a leader for the 10 s of `log_no_leader`.

**Fix.** Each node follows the fate of its own proposals, across elections. If they have kept failing for 10 s, and the log has no other alarm, it raises `log_saves_nothing`.
Small entries still cross such a network, so only a saved one of 2 kB, or as large as those that failed, ends the alarm. It also ends 15 s after the last failure.

**A second bug** showed in the test for that. A follower repeats what its leader has not taken after 4, 8, 16... ticks, and with steady writes that count never began anew.
So once the network was mended, its writes could go on failing for as long again as the fault had lasted. It now repeats at least every 3.2 s.

**Cost.** None.

**Test.** `Fitness.IfAllPathsAreNarrowANodeWhoseWritesFailHasAnAlarmUntilOneIsSaved`.
