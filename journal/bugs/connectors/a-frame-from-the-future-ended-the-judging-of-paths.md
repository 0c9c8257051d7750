# A frame from the future ended the judging of paths

- **Found by:** A reading of the code, in an independent check of the collector's record.
- **Showed as:** After one frame with a time far ahead, a PMU's two paths were no longer compared, and a frame in error kept the sound one out of its series.
- **Cause:** Only a stream's newest frames are compared, and that one stayed the newest.
- **Fix:** A leap of over 2 s is taken back when the stream goes on from before it, in step with the collector's clock.
- **Found in the fix:** An independent test let the leap's times come again, and the new frames replaced the saved ones. Those times now count as used: `NorIsItReplacedWhenItsTimeComes`. One range for all leaps then covered the time between two of them, so each has its own: `NorDoTwoSuchFramesForTheTimeBetweenThem`.
- **Cost:** The paths are not compared while those times pass.
- **Test:** `UnlikePaths.AFrameFromTheFutureDoesNotLetAnErrorReplaceSoundOnes`.
