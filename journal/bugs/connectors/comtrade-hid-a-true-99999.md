# A reader of COMTRADE took a true 99999 for no value

**Found by** an independent test of the connectors, from the source of Python's package `comtrade`.

**Cause.** The edition of 1999 marks a missing value so, and that reader compares each cell's text with it under the edition of 2013 too.

**Fix.** The value is written as `99999.0`.

**The rest of that reader** was compared with the output, line by line. It agrees, except that it fails with an error on an empty cell. That stays, since writing 99999 there would be a wrong value to a reader of the edition of 2013.
The text of the standard was not at hand.

**Test.** `test_a_true_99999_is_not_written_as_the_mark_of_a_missing_value`.
