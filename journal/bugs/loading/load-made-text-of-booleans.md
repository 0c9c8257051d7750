# One word made text of a series of booleans

**Found by:** An independent test of the clients, as a lead.

**Symptom:** A breaker's history had one `Bad Input` among thousands of `true` and `false`. All of it was stored as text, so queries of `value` saw none of it.

**Cause:** A series with any text and no number counted as a series of messages.

**Fix:** Booleans that outnumber the texts count as readings, as numbers do, and the load asks for `--stray-text`. An export of InfluxDB is read as before, since a field there has one type.

**Test:** The two cases "strays: a word among booleans" in `test_load_cases.py`.
