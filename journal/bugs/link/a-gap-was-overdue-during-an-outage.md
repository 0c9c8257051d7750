# A gap was called overdue while no files came

**Found by** a failure of `test_an_upgraded_office_takes_the_released_plants_files`. A file was lost just before an outage. The chain halted during the outage, with a resend code for that file alone.

**Cause.** A gap's wait stood still only once the link counted as silent. With a short `budget.catch_up` or a long `office.silence`, the gap was overdue before that.

**Fix.** The wait also stands still once no file has come for 2 s beyond their usual interval.

**Cost.** None.

**Test.** `LinkAlarms.AFileThatIsLostJustBeforeAnOutageIsNotOverdueDuringIt`.
