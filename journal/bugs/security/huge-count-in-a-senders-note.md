# A huge count in a sender's note was an undefined conversion

**Found by** the fuzzer. Its target was then changed to leave such counts out (simulator.md).

**Cause.** The overlay's cursor was taken as it came.

**Fix.** A cursor that no sender can have reached is dropped as the note is read, and the overlay begins a new turn. The fuzz target takes counts of any size again, and leaves out only those that are slow to replay.

**Cost.** None.

**Test.** `Note.ACountThatNoSenderReachesBeginsANewTurn`.
