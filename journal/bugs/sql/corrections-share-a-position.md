# Quick corrections share a position

- **Found by:** An independent test of clients.
- **Showed as:** Twenty requests rewrote one sample, each after the answer to the last. Their corrections had two positions between them, and `arg_max(new_int_value, position)` gave 11, not 19.
  All values were there, and `samples` was right.
- **Cause:** A row is stored with its tick's position, and not its request's.
- **Not fixed:** Stored files have no finer position, and one that was made up would not be a place in the chain. The scan does give these rows in order, but SQL has no column for that.
  It would take a new column, or a new format at both ends of the diode.
- **Test:** `Corrections.KnownBugThoseOfOneTickShareAPosition`.

The table has since got the column `revision`, which counts the rows of one sample as the scan gives them.
