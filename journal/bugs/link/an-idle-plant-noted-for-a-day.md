# An idle plant went on writing notes for a day

**Found by** `CompleteThrough.TakesOneRoundOfTheLogHoweverSlowThatIs`, once the sender had a tail. A query at an idle plant waited behind a note.

**Cause.** The sender noted its place every two seconds for as long as it sent anything, which the tail made three times as long.

**Fix.** Once the window is empty, it notes only the end of the tail.

**Cost.** A new leader of an idle plant sends the tail for longer, and the plant keeps those files for as long.

**Tests.** The same, again with the default budget, and `Sender.AnIdlePlantsTailEndsToo`.
