# After an admission, a delete held only by chance

- **Found by:** Two independent tests, of the office and of a record.
- **Showed as:** A delete of the chain's first history reached an admitted series on some replicas and not on others.
- **Cause:** `followed_from` read the break before an era. Admissions made it run for the first era too, which has none.
- **Fix:** All deletes of the first era count.
- **Test:** `ForgottenSeriesTest.IncludeThoseOfARunThatIsAdmittedAfterTheFirstEra`. Without the fix it reads out of bounds, so only the sanitizers fail it for sure.
