# `weir load` merges two numbered sensors that behave like one

Found by the loader's own trials (`../../loading.md`), and reproduced again. In `Time,Obj,U`, meter 17 is followed by meter
42, or they alternate at random, with like readings. The load stores one series of `U`, and `Obj` as a field beside it.

**Cause.** Nothing in the file says that `Obj` names a sensor.

**Fix.** None is possible for a loader that takes ordinary files without an option. The first file is, byte for byte,
that of one sensor beside a setpoint that changed once. The second is that of a voltage in whole volts beside another
reading, which `Csv.WholeNumbersThatBehaveLikeReadingsAreNotDoubted` requires to load. Any rule that stops one stops the
other. No value is lost: two rows at one time stop the load, and `Obj` is stored at each row's time, so a query can
still part them.

**Cost.** None.

**Test.** `test_numbered_sensors_that_follow_each_other_are_not_merged`, which is expected to fail.
