# A row of a refused line's text was saved as a sample

- **Found by:** An independent test of the clients.
- **Showed as:** A line had a text of three rows, and then a bad field name. The row `feeder amps=9000` was saved, and became the latest value.
- **Cause:** A quote that no sound end of a line follows was taken for a part of another line, and the opening quote for a stray one.
- **Fix:** That holds only if the line of that quote has a use for it: as a comment, in a tag or field name, or to open a string. Otherwise all rows up to it are refused together.
- **Cost:** A stray quote, and then a second faulty line with a quote, cost the lines between. The answer says so.
- **Left:** A text that is never closed looks just like a stray quote before good lines. Two stray quotes that make one valid line are that line, as in InfluxDB.
- **Test:** `NorDoesAFaultAtTheEndOfATextMakeLinesOfIt`.
