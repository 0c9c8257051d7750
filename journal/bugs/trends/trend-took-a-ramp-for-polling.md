# `trend` took a ramp or a chatter for polling

- **Found by:** An independent test of clients.

| Showed as | Cause | Fix |
|---|---|---|
| A deadband current that reported each second through a ramp of 30 s had no value after it. Nor had a breaker of integers after a chatter, or a tap changer that was run through its positions | Some 24 even gaps made the series periodic. Only a regular pace before a burst was remembered | An uneven one is remembered too, if it was ten times as slow |
| A time switch that sent its state once more was given up after three periods | Every sample had to differ from the one before | One in ten may repeat, if there are just two positions |
| One bucket had coverage 0.49 or 0.05, by where the period began | A query saw a burst among its first 32 samples that the whole history does not have | Those count only once the earlier samples have been read |

A test of this fix found that it held dead sensors: a polled one whose link had limped, and a watchdog's bit with a few repeats. The values must now look like a ramp or a chatter,
and only a switch with a period of an hour or more may repeat.

- **Cost:** A polled value that steps with each sample, such as a watchdog, is held as an uneven one if it fails within 15 minutes of a spell of uneven gaps, or answers once more within a day. Its samples are those of a ramp or a chatter (`KnownBugAWatchdog*`).
  So is a register or a smooth temperature. A third test lost a chatter between states other than 0 to 3, so any two now do.
- **Undone:** Giving up a value that had moved on through the long gaps. A fourth test showed that it dropped live sensors which move in steps and then ramp gently: all of 20 such loads.
  That is plain use, whereas the dead register takes a limping link and then a failure (`ASensorThatMovedInSteps*`, `KnownBugASmoothValue*`).
- **Again:** That test also lost the value after a second ramp, since the first filled the gaps whose median was taken. Three long, unlike gaps in which the value moved ten times as slowly now show a ramp too. A polled register moves on through an outage, and is not held.
- **Left:** A ramp that follows another within three samples, or speeds up gradually, is still taken for polling. So is a second chatter within 16 samples.
- **Test:** In `Trend`: `AnUnevenSensorIsStill*`, `APolledSensorThat*`, `ARampSoon*`, `KnownBugARamp*`, `ATimeSwitchThat*`, `TheFirstSamplesThat*` and `UnevenSamplesAndRamps*`.
