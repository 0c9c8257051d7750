# Options that the load asked for merged meters

- **Found by:** An independent test of clients.

| Showed as | Cause | Fix |
|---|---|---|
| The load asked for `--tag-column Direction`. With it, one meter's file overwrote another's | Any `--tag-column` replaces the guess, so Meter became a text field | It stops at a column that would have been a tag, unless that only describes a given one, as Name does beside Tag |
| With `--header-line`, files under `Meter: A` and `Meter: B` became one series, and a title's zone was ignored | The rows above that line were dropped, so there were no titles | They are read as titles |
| With `--encoding windows-1252`, a file with UTF-8's byte order mark had a first column `ï»¿Meter`, which was no tag | The option is for all files of a load | The mark goes before it |

- **Not chosen:** Making Meter a tag unasked. A script that ran with 0.2.0 would then write its rows to other series.
- **Cost:** Such a script now stops until it gives that column a role.
- **Again:** A test of this fix merged meters that were numbered, or stood beside `--tag-column Grid`. Both now stop it.
- **Later:** The load asks for `--tag-column Channel` too, and in a file of one meter, Meter then passed for the channel's description. A meter or device now describes no channel or parameter. A tag that the load would not guess is described only by Name, and not by one name for several.
- **Test:** The cases "sensors:", "titles:" and "encoding:" in `tests/test_load_cases.py` that give these options.
