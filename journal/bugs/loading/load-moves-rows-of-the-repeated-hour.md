# `--repeated-hour in-order` moved rows by an hour

Found by an independent test of the clients. Two rows of one sensor in the same second sent the rest of the first run an
hour on. A sensor that was silent in the first run had its second stored an hour early. A file that ran newest first was
taken too.

**Cause.** A row was put in the second run as soon as its time was not after its sensor's last, and nothing checked that
the rows ran through the hour twice.

**Fix.** A reading of its own finds where the clock goes back (`load/repeated_hours.h`): once in the whole file, or else
once in each sensor's rows. An equal time counts only for a sensor with just two like rows in the hour, as hourly
readings have. Anything else stops the load.

A first version took any step back for the turn, so a row logged a minute late moved all later ones. A step of five
minutes or less is now no turn.

A row of the first run that was logged just after the turn was still stored an hour late. A step forward of over 55 minutes after the turn now stops the load.

**Cost.** One more reading of the file under that option. A sensor with one run in the hour, in a file sorted by sensor,
now needs offsets on those rows.

**Test.** `tests/test_load_cases.py`, the cases named `repeated hour`.

A later independent test found rows an hour off in files that were sorted by hour and then by sensor, with gaps. There the whole file's clock went back once in that hour, but between two sensors.
It now counts only in a file whose clock goes back nowhere else: the case "repeated hour: batches by sensor, one of which has a gap".
