# Made-up load, and proving that a billion samples arrived

**Problem.** One generator has to feed a live plant, build an 8-hour history (4.3 billion samples) in
minutes, and let a run prove the office right without keeping what it sent.

**No state.** A random walk per series looks natural, but can only be played from its start. Here a
value is a hash of seed, device and time on top of a slow swing, so any stretch can be made on any
thread. Devices of a kind report in turn, so a stretch costs only its own rows, not a pass over 40,000
series. One core makes 80M rows a second, or 9M to 13M samples as line protocol.

**Size.** The first mix, with seven float32 channels and a decimal on each phasor, took 1.96 B a sample
in a one-minute span without positions or names. That would have flattered every link figure, which
assumes 2.5 B. The real recordings have computed doubles beside their float32 columns; one such channel
in eight gave 2.33 B. Random doubles with 10 bits of time jitter take 9.40 B.

**The proof.** Reading 1.26 billion rows back as JSON would take far longer than the run. Sums of values
depend on order in floating point, and hide errors that cancel. So the driver keeps, for each series, a
count and the XOR of a hash of time and value bits, and SQL computes the same. XOR lets a correction
take the old value out. The hash is DuckDB's own `hash()`, a bijection on 64 bits, which costs the
query almost nothing; if an upgrade changes it, every check fails loudly. It folds -0.0 into 0.0 and all
NaNs into one, so the generator makes neither, and the span tests cover them. A test flips one bit of
one sample and requires the check to fail.

**A limit.** A batch that timed out on a paused node may be saved when that node wakes, after its
retry and after a correction ten seconds later. That is within the write contract, and the check would
call it a difference. Long pauses need a checker that records unknown outcomes.
