# The change feed

A program that polled `samples` by time missed 18,236 of 1.5M new rows: the late ones, and every correction and delete.
The feed goes by position. The options below were weighed on paper, and only the chosen ones were built.

| Question | Options | Choice |
|---|---|---|
| What is a delete? | One row with a range; or a row for each sample that went | A row for each sample. A range is wrong in a seam, where a delete spares what the old history wrote later. And a consumer then needs only one kind of statement |
| Every write, or the net effect? | The net effect needs the earlier value of each sample, so its cost follows the history | Every write |
| What orders two changes? | The position alone ties within a tick. A count within the answer is of no use across answers | The position times 65,536, plus the place in the tick |
| A ruling between two marks | Refuse the cursor; or go on | Go on. The seam's copy already lacks the rows that lose, so its writes are true changes. The model of 1,000 forked worlds passed at the first run |
| Push or poll? | A stream from each replica; or statements in a loop | Statements. Failover, scopes and the confirmed read come with them, and the office keeps nothing for a follower |
| A follower that is hours behind | One statement passes the time limit, and never gains ground | `next_mark` gives a mark so many rows on. Steps double while they are quick |
| Buffer a step, to print no repeats after a failure? | That holds a step to some 8M rows. A compacted file has 576M and no index by position, so it would be decoded 72 times | Stream, and repeat after a failure. For the same reason the source that is furthest behind may take a whole step |

Replicas give rows by series and time, and the promise is each series in the plant's order. The follower sorts one series' lines at a time, and only if they are out of order.
