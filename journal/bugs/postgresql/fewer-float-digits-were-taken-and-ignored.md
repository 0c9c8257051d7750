# `extra_float_digits = 0` was taken and ignored

**Found by** an independent test of the clients. Floats still came with all their digits, though the manual says that a value which would not be honoured is refused.

**Cause.** The setting took any value.

**Fix.** It takes 1, 2 and 3, which all mean what Weir does. Drivers send 2 or 3.

**Test.** `test_fewer_digits_of_floats_are_refused`.
