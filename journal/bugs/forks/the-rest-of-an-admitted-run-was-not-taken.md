# The rest of an admitted run was not taken past a gap

- **Found by:** A review of the code.
- **Showed as:** A file in the middle of a run was lost while the run was being admitted. After that gap had been given up, the chain halted again before the run's last ticks, though the pool had them.
- **Cause:** Giving up a gap splits the run's era in two, and only the first has the run's facts. The store knew that, but the office looked only at an era's own break.
- **Fix:** One function says which run an era shows. The pool's drain, the watch for forks, the list of gaps and the plan of an admission all use it.
- **Test:** `GapInARun.TheRestStillComesFromThePool`.
