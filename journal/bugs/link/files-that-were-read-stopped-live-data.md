# Files that had been read filled the outbox, and stopped live data

**Found by** an independent test of the operator's tools, with a diode that never deletes. The office was over 10 s behind for a sixth of the time, and the plant raised no alarm.

**Cause.** A file stays in the outbox for `link.remove_after` once it has been read. The repeats were not slowed for that, so they filled `link.outbox_max`, and then no file at all could be written until the oldest went.
With the default budget, any setting over about a minute did so.

**Fix.** The rate that the outbox can hold is one more limit of the link. The plant shares it out as it does any other, with live data first, and raises `catch_up_stretched` or `link_too_small` if it is short.

The limit at first also held for a diode that does delete, with the setting left at an hour as a safety net. It is now lifted while files are seen to go by themselves,
and for only a second longer, since a person may have emptied the outbox.

Removing read files early was not built. The setting is there because a diode may need a file for some time after it has first read it.

**Cost.** With `link.remove_after=30s` and the default outbox, a backlog leaves at 490 Mbit/s. Before, it left at about that on average, in bursts.

**Test.** `BadDiode.FilesThatWaitToBeRemovedLeaveRoomForLiveData`.
