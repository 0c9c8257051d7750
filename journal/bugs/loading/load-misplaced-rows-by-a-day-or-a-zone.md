# The load put rows a day or a zone off

- **Found by:** An independent test of clients.

| Showed as | Cause | Fix |
|---|---|---|
| In an export with `Date;From;To`, loaded by `To`, each day's last reading was stored 24 hours early. So was a day that ends with `00:00` under its own date, or runs from 06:00 to 06:00 | Each row's time was read by itself | `stray_days.h` stops the load if, amid even steps, rows lie between a step that is a day short and one that is a day long, or the last row falls back by a day |
| Rows whose own column said `UTC` were placed by `--zone`, two hours early | Only the time column's heading was looked at | `zone_columns.h` holds each row's zone against `--zone`, and a title such as `Time zone: UTC` counts as a heading |

Both stop the load rather than mend the time: a column may give the site's zone beside times in UTC, and a wrong date has no sure right one.
A step that is a day short was not enough alone, since exports that overlap by a day have one too.

A test of this fix found that it stopped three kinds of sound file:

| Stopped | Now |
|---|---|
| A title with `GMT Standard Time` or `(UTC+00:00) London`, which follow summer time. Its advice put summer rows an hour late | A title counts only if it says nothing but UTC or GMT |
| Readings under `Runtime Zone 1` or `Tz` | A number is a zone only under a whole name such as `UTC offset`, and if some zone has that offset |
| A day's total after its hours, dated 00:00, and a late correction | A row that goes back to a time among the even steps is a repeat, which has its own check |

**Limits.** A stray day is not seen among uneven steps, nor in a file of one day that has its newest row first.

**Titles that name a place.** `--zone Europe/Stockholm` still overruled `Time zone: Europe/Helsinki`, and the rows were stored an hour late. Such a title now stops the load at
a row for which the two differ, unless the titles also name a zone that agrees, as in `All times are in UTC`. `Site time zone` may mean the site alone, so it does not count.
An offset is read [as in a heading](load-shifted-a-column-of-utc.md). The cost: a logger that ignores daylight saving under such a title needs the title removed.

- **Test:** `tests/test_load_times.py`.
