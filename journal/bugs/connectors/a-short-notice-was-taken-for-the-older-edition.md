# A short notice was taken for the older edition

- **Found by:** A PMU that sent unasked, raised its flag for 40 s, and then swapped two channels.
- **Showed as:** All 2,000 frames under the flag were saved as valid, with volts and amperes swapped.
- **Cause:** A flag younger than 55 s counted as proof that the change had come as it rose. Three more rules relied on a flag's lasting a minute: that it cannot
  pass in a silence of under 30 s, that it cannot fall and rise unseen within 61 s, and that a filler after a first configuration hides no change.
- **Fix:** Frames under a flag get a new configuration only if the flag is seen to stay up across it, with no frame missing. They get the old one only up to the first
  missing frame. Any silence of over a second makes frames wait for the configuration.
- **Considered:** Dropping every flagged frame that comes before a changed configuration needs no rule at all, but costs a sound device of 2005 up to a minute at each change.
  Waiting after every lost frame would keep a concentrator that sends unasked up to a minute behind all day.
- **Cost:** After a silence of a second, a device that cannot be asked is delayed until its next configuration. Nothing is dropped if that is the same.
  A change that shows no flag for a whole second, in frames of the same size, still cannot be seen.
- **Beside it:** Frames that waited were no sign of life, so the collector hung up on a PMU whose data was flowing.
- **Test:** `NorDoesAFlagOfAnyLengthMisleadIt`, `SoMayAShortFlagThatEndsWithTheNewConfiguration`, `AShortFlagMayPassInAShortSilence` and `FramesThatWaitUnderAFlagAreASignOfLife`.
