# `weir load` stored readings 1000 times too large

Found by an independent test of the clients. `Time;kWh;Firmware` with `1,234` and `2.1` stored 1234 kWh. A list `"1,2"`
or an address in another column did the same to `49.987` Hz.

**Cause.** The first number in any column that could have only one decimal mark settled the mark for the whole file.

**Fix.** Each series has its own mark (`load/decimal_marks.h`), so a version among a long table's values does no harm
either. A series whose own numbers do not tell takes the file's mark only on firm evidence that nothing contradicts, and
only a number with both marks can make its mark one of thousands. Asking about every such series was rejected: it would
stop most files with a frequency in three decimals.

A first version let one number of the series itself decide, so a `2.5` typed among `1,234` and `2,500` still made them a
thousand times larger. It also refused whole numbers with thousands marks beside a column of ordinary decimals. Both now
go by one rule: more than a dozen different numbers, and a delimiter that agrees, also make a mark one of thousands.

**Cost.** Some files that loaded now ask for `--decimal`, such as whole numbers with thousands marks beside a few
decimals. About 56 bytes more for each series.

**Test.** `tests/test_load_cases.py`, the cases named `decimals`.
