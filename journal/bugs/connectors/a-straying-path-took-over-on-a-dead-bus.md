# A straying path took over on a dead bus

- **Found by:** An independent test of [the fix for a takeover](a-takeover-locked-the-sound-path-out.md).
- **Showed as:** A spare path sent wrong values that changed, and was rightly dropped. Then the line tripped, and the spare's values were saved in place of the sound path's zeros.
- **Cause:** A path whose values stand still was taken for frozen, though the two had begun to differ long before.
- **Fix:** A path that has differed from a changing one in over 16 frames displaces none that still sends.
- **Test:** `PhasorStreamTest.ButNotToOneThatHadLongDifferedWhileItChanged`.
