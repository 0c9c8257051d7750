# `trend` holds a dead sensor that had lost many polls

- **Found by:** An independent test of clients.
- **Showed as:** 200 voltages were polled each second, lost one poll in ten, and died. 59 still had a mean 20 hours later, and 4 did at one in twenty.
- **Cause:** A series is steady if three quarters of its last pairs of gaps are alike. A lost poll spoils two pairs, so four among 32 samples make it uneven, which holds for a day.
- **Not fixed,** and no change was tried. The share of gaps that equal the median might tell. But every rule of `trend` rests on this test, and each late change to them has dropped live sensors.
- **Test:** `Trend.KnownBugADeadSensorThatHadLostManyPollsIsHeld`.
