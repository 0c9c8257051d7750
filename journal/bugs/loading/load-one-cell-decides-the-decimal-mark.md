# One odd cell still changed a series a thousandfold

**Found by** an independent test of this release's fixes to the loader.

**Symptom.** One mistyped `1,23` made a register 1000 times too small. One `1.250,00` in another column made readings 1000 times too large.

**Cause.** A series' own number outweighed any evidence in the file, and one cell with both marks decided for all columns.

**Fix.** The load stops if a few numbers of a series contradict ample evidence, or if one cell would make thousands against what the delimiter suggests.
Tabs and bars suggest nothing, so there it takes a series with three different numbers.

**Tests.** The cases "decimals: one ..." and "decimals: between tabs ..." in `tests/test_load_cases.py`.
