# Loading files

## Read twice, guess nothing

Whether 01/02 is in January can depend on a file's last row, and a load that stops halfway leaves a
half-imported month. So a survey reads everything first, with the same walk that later converts it, and gathers
all doubts into one message. Deciding from a sample would halve the reading but could not promise that. Only the
table's shape comes from the first 300 rows, and the survey then holds every row to it.

A long file is a wide one whose sensor column is a tag, which left one code path. Missing that column would
silently make sensors overwrite each other, so two different rows for one series and time are a doubt too.

Numbers are respelled as text, never parsed and printed, so the plant's parser is the only one that rounds.

## Bugs found by respelling real files

About 280 variants of six samples were run: other separators, dates, titles, encodings.

- `-9.999e03` in a file with decimal commas was read as -9999e03. This was the one silent misread of a value.
  Grouped digits now take no exponent.
- Files that mix `5.56E-11` with `13,69` were refused, though no single number was in doubt.
- A header whose last column, the time, had no name was not found.

The unit tests added one: an export's date in a title row could hide a short column of epoch times.

A later run of 237 variants of five samples found no misread value. One ordinary form is refused, with its line: an
unnamed last column of row numbers, which cannot be told from rows that have a cell too many.

Respelling keeps a file's meaning, so it missed the files whose meaning was mistaken. About 40 written by hand found these,
each loaded without a word:

| File | Was read as | Now |
|---|---|---|
| `202403141000`, `2024031410` | counts, in 1976 and 2034 | dates |
| Windows', .NET's or LabVIEW's counts; seconds among milliseconds | 1970 to 2090 | a unit is guessed only for 2001 to 2039 |
| `2024-03-14 01:00-02:00` | a time two hours west | refused once two rows adjoin |
| meters named by numbers, left blank below the first row, or rounded to `7,35999E+17` | one series, if no two shared a time | a tag if the name ends in "id"; else refused |
| a file for each meter, under one `--measurement` or one name in several folders | one series, and the last file won | refused if their periods overlap |
| two stray quotes, such as ditto marks | one text, and the rows between were lost | refused |
| a word like `Date` in the time column, under a header without one | the header, and the rows above were lost | a bad row |

## Clashes at any size

The first check kept a mark for each of the first four million rows. Past that, a later row silently replaced an
earlier one. It also hashed values to 16 bits and compared only neighbours, so it could miss within its range.

| Option | |
|---|---|
| Read the file again for each part of the hash space | no disk, but a billion shuffled rows take hundreds of readings |
| Sort every cell on disk | exact, but costs 32 bytes a cell even for a file in order |
| Note where a key's times fall inside what it has covered, and sort only those | chosen |

Files whose sensors run forward or backward pay two comparisons a row. Otherwise whole rows are sorted first, and
cells only where rows differ, so a shuffled wide file spills 32 bytes a row and not a cell. A test compares the
result with trying every pair of rows, with room for seven marks in memory.

## Sensors that never clash

The check for clashes finds a missed sensor column only if two sensors share a time. InfluxDB 1's export of two meters that
report a second apart loaded as one series, with `tags` as a text field beside it.

| Option | |
|---|---|
| Add `tags` to the names of sensor columns | mends one file; `host`, `Plats` and `OBIS` merge as before |
| Make every column of words a tag | `Status` would split one meter into a Good and a Bad series, just as silently |
| Look for times that jump back or interleave | two meters that alternate evenly look like one at twice the rate |
| Ask about any column whose words change under one key, unless its name or its words describe a reading | chosen |

A needless question costs one option, and a wrong merge cannot be undone, so the lists of words only excuse. Numbers are the
other way round, since most are readings: they are doubted only under a name such as Bay, or to the left of the times. None of the five real CSV
data sets is asked about. Both of InfluxDB's exports say what their columns are, and so are read, not doubted. Version 2's has a header
and types for each table, which the one-header walk could not take; it has a reader of its own.

"Saved" counted cells sent, so 1,000 rows over 120 times said 1,000. The sort that finds clashes now counts repeats too. Only
a file with repeated rows, or files that overlap, are counted again sample by sample, on the very lines that will be sent.

The two checks cost this much user CPU in `weir preview --lines`, old and new alternately, three times: a long file of 3M rows went from
1.83 to 1.99 s to 1.95 to 2.03, a wide one of 6M samples from 0.65 to 0.76 s to 0.73 to 0.77, and 2M lines of line protocol, whose
series were not tracked before, from 0.90 to 1.01 s to 1.20 to 1.24.

306 variants of five samples, both exports among them, then found two faults: `Name,Tags` in capitals was refused, and row numbers
written `0.0` were stored as a series. Both are mended.

## Sensors that are numbered under an unknown name

`time,Obj,kWh` with meters 17 and 42 still loaded as one series. No list of names can be complete, and asking about every
column of repeating whole numbers would stop most files that have an integer. So the numbers must behave like names, in one of
three ways: the times are in order only for each number; each number comes back at a steady period; or another reading leaps when the
number changes, and is smooth for each.

The real data sets were the test, with their readings rounded to play the column in question:

| Files | Asked about |
|---|---|
| the 84 real CSV files | 0 |
| 214 pairs of real readings, one of them rounded | 0 |
| 2 to 5 real sensors under numbers, taking turns | 100 of 100 |
| the same, sorted by sensor | 100 of 100 |
| the same, at random times | 100 of 100 |
| the same, each beginning when the last one ends | 55 of 100 |

The last row cannot be made whole. Where the readings do not leap, that file is the same as one of a single sensor beside a setpoint.
The first version also asked about six real files: a pump's running seconds stand still all night, and temperatures move faster
while they count. Names repeat, and most of a counter's numbers do not, which now excuses it.

`--integer-column` would have changed the type of a column that has fractions, so `--float-column` settles this doubt.

A column of floats is given up after 16 different values. So `weir preview --lines` on 6M floats went from 1.05 to 1.11 CPU-s to 1.11 to 1.18,
in three alternate runs. Six columns of small integers are followed to the end, and went from 0.78 to 0.87 s to 0.97 to 1.29.

## Speed

Millions of samples a second into a running plant, on a machine with 30 to 60 other runnable threads. The last
two rows ran side by side, three times.

| | Wide CSV | Long CSV | Line protocol |
|---|---|---|---|
| one thread and one batch in flight (4f2d6d9; one run) | 2.40 | 0.95 | 1.23 |
| iconv, libcsv and conversion as a pipeline (786cc78) | 3.20 to 3.50 | 1.00 to 1.14 | 1.53 to 1.91 |
| four ordered lanes, each date checked once, `-O3` | 3.15 to 3.48 | 1.23 to 1.48 | 1.49 to 2.52 |

A long file has 42 bytes a sample, all read twice. libcsv, which takes a byte at a time, had 23% of the CPU, and
iconv 15%. The lanes' gain on line protocol was within the noise.

Guessing each row's sensor from the row before, parsing a repeated time once (3bcab4c), and no longer hashing
every row for clashes, took a long file from 783, 704 and 793 CPU-ns a sample to 543, 585 and 554, alternately on four
shared cores: from 1.1 to 1.5M samples/s to 1.6 to 1.9M. A second round on a busier host gave 898 to 989 against 739
to 805. The benchmark's file is sorted by time; one sorted by sensor gains only from the guess.

A file sorted by sensor, with local times, then showed libcsv at 23% and the zone's table at 8%. Lines before a piece's
first quote are now cut with `memchr`, which a test holds to libcsv's reading, and a day's offset is looked up once. In
three alternate runs on an overloaded machine, that file's 4.4M rows went from 5.6 to 6.0 CPU-s to 3.5, and the
benchmark's from 1,071 to 1,099 CPU-ns a sample to 766 to 782. A file that quotes every row gains only from the zone.
Going further means cutting the file at row ends and parsing the parts in parallel, which quoted newlines and
the repeated hour both make order-dependent.

### Against the plant's own limit

On five quiet cores that the whole cluster shares (`bench/load.py --samples 5000000`, three runs), in millions of samples a second, and the loader's CPU-ns a sample:

| | 0.3.0 | Now |
|---|---|---|
| wide CSV | 4.5 to 4.7; 230 | 6.1 to 6.8; 140 |
| long CSV | 1.6 to 1.9; 1,020 | 2.1; 570 |
| line protocol | 2.4 to 2.7; 670 | 3.0 to 3.2; 295 |
| prepared requests, with no loader | 8.3 to 9.7 | 8.9 to 10.1 |

Simple lines are now split with vector instructions, quoted ones too. Line protocol in nanoseconds is parsed once. A file without repeats fills all four lanes, even with one key.
We expected the time to fall with the processor's. It fell by a fifth, since splitting had a thread of its own.

The aims were 8.3M for long CSV and 7.6M for line protocol. The plant alone takes 110 ns a sample, and a file is checked whole before its first write, so the two times add.
That leaves 10 and 22 ns a row for the check, or 50 and 110 CPU-ns on five cores, where it takes 220 and 130. A check on all five cores would reach about 6.5M and 7.4M.
Today it runs on one thread, as does the spelling, and its profile is flat: no function has over 7%.

A profile of 4d5cd1a4, on five busy cores, shows the same limit. The loader took 615 CPU-ns a sample of long CSV, of which the thread that reads and splits had 86.
For line protocol it had 112 of 370. The rest is in the threads that check, spell and send, and each step works on one piece at a time. The aims allow 120 and 132 ns from start to end.
