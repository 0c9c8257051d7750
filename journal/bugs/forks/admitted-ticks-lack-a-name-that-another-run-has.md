# Admitted ticks lack a name that another run has

- **Found by:** An independent test of the office.
- **Showed as:** The file that began a series came after a ruling. `admit` took it together with that series' later ticks, which a gap parts from it. Those show under a key with `unnamed:`, for good.
- **Cause:** A run takes names only from history that hashes link to it.
- **Fix:** A run also takes names from the earlier runs of its history, and is admitted after them if it may need one. Elections link the two. That is the ground on which the same ticks get the same name if the file comes before the ruling.
- **What was rejected:** Trusting elections always. A copy that was resumed with its memory has the same ones, and may number its series otherwise. So if two histories are known in that epoch, only a hash counts, and without one the ticks stay `unnamed:`. Storing the names in the break would have put a plant's whole catalog into the directory.
- **Test:** `AdmittedLots.TicksTakeANameThatAnotherRunHas`.
