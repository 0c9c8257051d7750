# A crash hid statements from the access log

**Found by:** A review of the access log.

**Symptom:** A reader had received rows when its node was killed. The log had no line of that statement, nor of those that had ended in the last 0.1 s.

**Cause:** A line was made only at a statement's end, and then waited in memory.

**Fix:** While a statement starts, the log's thread writes the line that it should get after a crash to `access-log/under-way`. No part of the answer leaves before that. The next process logs what is left there. A second line for every statement was rejected, since it would halve the log's reach.

**Cost:** Two small writes for each statement. A disk that hangs delays the statements of its first 0.25 s, and later ones run unnoted. A crash between two writes can log a statement twice. The file is not synced, since that would add a sync to every query, so a power cut can still lose the last lines.

**Test:** `test_statements_are_logged_once_though_their_node_crashes`.
