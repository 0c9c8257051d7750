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

## Speed

Millions of samples a second into a running plant, on a machine with 30 to 60 other runnable threads. The last
two rows ran side by side, three times.

| | Wide CSV | Long CSV | Line protocol |
|---|---|---|---|
| one thread and one batch in flight (4f2d6d9; one run) | 2.40 | 0.95 | 1.23 |
| iconv, libcsv and conversion as a pipeline (786cc78) | 3.20 to 3.50 | 1.00 to 1.14 | 1.53 to 1.91 |
| four ordered lanes, each date checked once, `-O3` | 3.15 to 3.48 | 1.23 to 1.48 | 1.49 to 2.52 |

The target of 2M is met for wide files only. A long file has 42 bytes a sample, all read twice, and libcsv, which
takes a byte at a time, is now its slowest stage with 23% of the CPU; iconv has 15%. The lanes' gain on line
protocol is within the noise. Going further means cutting the file at row ends and parsing the parts in
parallel, which quoted newlines and the repeated hour both make order-dependent.
