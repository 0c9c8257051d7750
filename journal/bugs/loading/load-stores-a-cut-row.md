# `weir load` stored the cut number of a cut file

Found by an independent test of the clients. A register fell from 1234563.5 to 123 in the last row of a file that was
still being copied. A short row in mid-file shifted its values, and a cut line of line protocol landed in 1970.

**Cause.** Only too many cells made a bad row, and the reader forgot empty cells at a row's end.

**Fix.** A row now knows its width and whether it was ended. An unended row is bad if it is narrower than all before it,
if it ends in a time or number that is shorter than all above it, if it ends in the start of an earlier name or text, or if the file has grown since. Any short row is bad
where nearly all rows are whole and end in a number. Refusing every unended or short row was rejected, since both are
common. So a cut that leaves a last number as long as an earlier one cannot be told from a whole file: `1`, `22`, `333`, `4444` less its last
two bytes is, byte for byte, what many programs write for `1`, `22`, `333`, `444`.

The reader of InfluxDB 2's exports had no such check, and stored a sample of `bay=17` under `bay=1`. It now stops if the last cell is the start of the one above, or a number shorter than all above it. It also dropped a string of only spaces.

**Cost.** A file that leaves out its last delimiter in only a few rows is refused, and so is one with no last line end
whose last number is its shortest.

**Test.** `tests/test_load_cases.py`, the cases named `short rows`. `test_a_file_that_is_cut_in_a_long_last_number_stops_the_load` is expected to fail.
