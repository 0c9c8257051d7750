# A name that looked like a secret was not logged

**Found by:** A review of the access log.

**Symptom:** A reader spelled a series as `weir_` and hexadecimal digits, and decoded it in SQL. The log showed only `weir_...`. Lines that the disk refused raised no alarm either.

**Cause:** Any run of over eight such digits was taken for a secret.

**Fix:** In a statement, only a run of about a secret's length is left out, and the statement is refused. At first the site's own secrets were let through, and an independent test used one as a key to hide a name. It also got a secret logged by breaking it over two lines. Counting digits across white space then let a secret through if a time followed it, as another test showed, since 64 or more passed for a name. Now only an unbroken run of exactly 64 does. Logging unknown runs was rejected, since a plant's secret may be pasted into an office's query. A failed write raises `access_log_unwritten`.

**Cost:** A name of `weir_` and over 32 hexadecimal digits, but for 64, must be written in two parts.

**Test:** The last five tests of `test_access_log.py`.
