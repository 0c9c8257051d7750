# A zone has two sets of rules before 1970 (open)

**Found by** an independent test of the clients. In Stockholm's zone, 10:00 UTC on 1 July 1945 prints as 11:00+01, as in PostgreSQL, but `extract` gives the hour 13.

**Likely cause.** PostgreSQL's port prints by the machine's tzdata, and Debian's keeps each place's own past. DuckDB reckons by its copy of ICU, in which places that have agreed since 1970 share one past: Stockholm has Berlin's.

**No fix has been tried.** Printing by ICU would make the two agree on the wrong hour. A fix must have DuckDB's calendar follow the machine's rules.

**Test.** `test_a_time_before_1970_prints_the_hour_that_it_has`, which is expected to fail.
