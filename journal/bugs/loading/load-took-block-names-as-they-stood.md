# `--tag-column` let blank and rounded names merge meters

- **Found by:** An independent test of fixes.
- **Showed as:** The load advised `--tag-column Meter`. With it, meters that were named only in their first rows, or all as `7.35999E+17`, went into one series.
- **Cause:** The option turned off every check of names, since it is how the manual accepts a blank one.
- **Fix:** Two checks stay on: a rounded number of twelve digits or more, and a column that begins with a name and has blanks below nearly each. Refusing every blank would have refused a Phase that is blank for totals.
- **Cost:** A tag that really is blank after each named row must be filled in.
- **Test:** `test_blank_or_rounded_names_in_a_given_tag_column_are_not_merged` and the one after it.
