# A retry let an error frame replace the sound one

**Found by** an independent test of the clients. Of two paths to 20 PMUs, the quicker reported errors, so each sound frame had to overwrite one in error. A plant node hung for 8 s, and 100 times ended with the values in error. Nothing was counted.

**Cause.** The lines of a request that failed went to the end of the queue, behind those that were meant to replace them.

**Fix.** They go back to the front.

Going round the queue had also sorted out lines that had grown old while waiting, which a full plant holds back. Those must not block live ones. So if a request fails with a line that is 50 minutes old, the whole queue is sorted anew, which keeps the lines of one time together.

**Tests.** `test_a_request_that_failed_is_not_overtaken` and `test_lines_that_have_grown_old_while_waiting_delay_no_live_ones`.
