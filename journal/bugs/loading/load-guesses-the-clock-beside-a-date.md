# `weir load` guessed the clock beside a date column

Found by an independent test of the clients. A duration was taken for the clock, even against `--ignore-column`. A date
written with `00:00:00`, a clock written `11.20`, or a column of `PM` put samples at the wrong hour, and `15:30.5`
became 15:30:05. `--date-order ymd` was overruled for `24-Mar-14`.

**Cause.** The first column that looked like a clock won, after the user's options had been applied. A clock could mix
its separators. A month's name fixed the order of a date.

**Fix.** The clock is the one column named as such, or a lone column that runs through each day in order. Otherwise the
load asks, and `--time-column` may name the clock. A column named as the clock that cannot be read stops the load.
Options come first.

**Cost.** A daily file whose clock column has an unknown name needs `--time-column`.

**Test.** `tests/test_load_cases.py`, the cases named `clock`.
