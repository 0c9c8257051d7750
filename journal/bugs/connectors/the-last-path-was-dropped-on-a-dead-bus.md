# A PMU's last path was dropped on a dead bus

- **Found by:** An independent test of [the fix for a takeover](a-takeover-locked-the-sound-path-out.md).
- **Showed as:** A line tripped, and the first of two paths froze and died. The other's frames were dropped until its phasors changed again, and with them its analogs and breaker states.
- **Cause:** Any path whose phasors stood still counted as frozen, and so could not take over.
- **Fix:** A path ranks as live, as showing a dead bus, or as frozen, and the higher rank is written. A dead bus is one with all magnitudes zero, on a path that has not stood still while another's values changed.
- **On the way:** The fix began with a seeded test against what the PMU measured, and that found two more faults. A dropped frame was never compared with the other path's if it came first. So a quicker path that had once failed never counted again, and a quicker one that strayed was never known to. Such frames are now kept for the comparison. And in the first draft, a path stuck at zero took over in the three frames before a bus that has come back counts as live.
- **Found in the fix:** An independent test let the first path show the trip two frames late. The second had then stood still while the first changed, and counted as frozen. Two paths that agree have now missed no change.
- **What was rejected:** A rule without the zeros, by which the path that changed last is right. It takes a path that leaps to a wrong value on a dead bus for the sound one.
- **What no rule can tell:** Which of two changing paths is right. So if one strays while the other shows zeros, that looks just like a path stuck at zero beside a sound one. The zeros are then dropped and counted.
- **Cost:** It takes up to nine frames to leave a frozen path on a dead bus. Up to 512 dropped frames of each path stay in memory.
- **Tests:** `TwoPaths.*`, and `PhasorStreamTest.TheLastPathIsSavedOnADeadBusAfterTheFirstFroze`.
