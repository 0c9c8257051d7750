# `--stray-text skip` dropped a whole series of messages

Found by an independent test of the clients. One message, `3 phase fault`, cost every message of its column, with exit
0.

**Cause.** A text that begins with a number counted as a number with a unit, and one such cell, or one plain number,
made its series one of numbers.

**Fix.** A series with no plain number is always text. One with more texts than numbers keeps them too, unless they are
all the same word, as a dead sensor's are. The preview names the first text that each series loses.

**Cost.** A sensor that was mostly dead, in two different words, has those words stored as text under `skip`.

**Test.** `tests/test_load_cases.py`, the cases named `stray text`.
