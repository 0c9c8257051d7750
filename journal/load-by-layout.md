# The loader asks, and a layout answers

## The problem

`weir load` had grown a detector for each file that it once misread: steps of readings under a numbered column, rhythms with a
day's jump, counts of different decimals, titles that differ "only in dates and counts". Each had thresholds, and each threshold left a file
that loaded wrongly with exit 0: a meter's 13-digit number as the time, `24-Mar-14` and `24-Mar-15` a year apart, a 12-hour clock that skips 1.
They also refused sound files, such as a set point beside its output. For several refusals no option existed, so the only cure was to edit the file.
That is why each rule had been made lenient, and the leniency was the bug.

## Options

| Option | Result |
|---|---|
| More detectors | not tried again. The earlier entries on loading are that trial |
| Require a layout for every file | exact, but all 84 real CSV files would need one |
| Load what has one reading under rules that fit in a sentence, and let a layout settle every refusal | chosen |

With a key for every doubt, a rule can be strict. A stated offset must be the zone's offset for each row. Any comment between rows is asked about.
Titles must be equal but for whole dates and clocks. A bare number is a time only under a time's name, or as an unnamed first column, which the PMU files have.

## One rule for clocks and dates

The first idea was to refuse any file whose rows are out of order, which needs no detector at all. It was dropped, since a shuffled file has one
reading. The rule is now that rows which are out of order as written stop the load if another reading of the same cells puts them in order. That covers
milliseconds without zeros, days that end under their own date, and one date with day and month swapped. A 12-hour clock is asked about whenever the hour goes back.

- Without a lower bound, most orders of three rows "end a day under their own date". The clock must go back by half a day.
- A day's total under `00:00` looked like such a day, until the other reading had to give each row a time of its own.

## Numbered sensors

`Time,SP,Output` must load, and `Time,Obj,U` has the same bytes. So the tests of leaps and periods went, and with them the refusal of sensors that report at
random times or one after the other. Two exact signs stay: numbers that take turns in every row, and a number that changes just where the times start again.
More than eight that come round at an even pace are let through, since a sawtooth has those bytes, and always loaded.
That merged twenty meters which one poller reads in turn, though 0.3.0 had asked. So they are doubted after all if the reading beside them moves three times as far from row to row as from round to round.
Sensors of one level, such as twenty voltages, still pass for a sawtooth. Refusing every sawtooth would end that, and would stop files with a sequence number.
No value is lost in the rest, since the number is stored beside each reading, and two rows at one time still stop the load.

## Decimal marks: a wrong guess

The first exact rule let a series' own numbers count only if the delimiter agreed. It refused 6 of 435 variants of real files, in which one column had kept its points
among decimal commas. Letting any one number count failed the other way: a version `2.1` between tabs decided another column's `1.234`. The rule is that one number
may be a slip and two different ones are not. Thousands are never inferred from plain decimals in another column, as a dozen of those once did.

## A draft must not launder a guess

A draft is reused for other files, so it says only what its own file showed. It has no decimal mark or date order unless they were proved, and a column with one constant
word stays `auto`, so that the next file's other word is still asked about. Every doubt is a `"?"`, which no load takes.

## Checks

Against release 0.3.0, with `weir preview --lines`:

| Files | Same lines | Refused by both | Now refused | Now loaded | Other lines |
|---|---|---|---|---|---|
| the 85 real files, and 435 variants of eight samples | 429 | 91 | 0 | 0 | 0 |
| 1,500 small random files, with random options | 375 | 1,051 | 71 | 3 | 0 |

Each file that loads gave the same lines through its own draft. The random files mix odd names, spellings and options on purpose.

The conversion no longer repeats the survey's checks: it has a table, a time reader and one type for each series. CPU-seconds for 3M samples, three alternate runs on a busy machine:

| File | 0.3.0 | Now |
|---|---|---|
| wide, 50 columns | 0.47 to 0.50 | 0.40 to 0.47 |
| long | 1.97 to 2.08 | 1.89 to 1.99 |
| six columns of small integers | 0.64 to 0.67 | 0.43 to 0.51 |
| line protocol | 1.31 to 1.39 | 1.33 to 1.37 |
