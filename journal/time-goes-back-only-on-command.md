# A time is vouched for only while clocks agree, and goes back only on command

**Problem.** Release 0.3.0 listed six wrong answers that involve clocks, after six rounds of fixes to `complete_through` alone. In each, two runs look the same to Weir:
clocks that were fast are set right, or right ones step back. Each fix had picked one of the two by some sign.

| Sign | What it got wrong |
|---|---|
| a plant's step of over 26 hours is a correction | a time server that leaps back two days turned `values_at` into NULL |
| the last time given breaks a tie between two clocks, unless a leader has doubted it | it sided with a clock that was still fast, 225 s ahead |
| a dead node's last reading runs on | the same, and it sided with a node that had slept |
| at the office, a time that both sides put in the future was wrong | `complete_through` went back 10 minutes |
| a plant's own time will do once the office's clock has reached it | it overstated by the plant's lead |
| a write counts as later if an earlier span and the present agree | it cost a second search, and failed without an earlier span |

**Choice.** No sign is read. What is unsure is a stretch of time, from the earliest clock to the latest or to the last time given. Queries already refused such a stretch after a ruling,
so each new cause only sets its two ends. A person ends the wait with `weir clock accept`, which is an act in the plant's log, or a record in the office's directory.

**Options that were weighed, and not built.**

- *Refuse every query of a source that is in doubt.* Simpler by a few lines, but one wrong clock beside a dead node would stop last month's bills too.
- *Let the leader mark each boundary as agreed or not.* That changes spans and diode files, and the office has a second clock of its own anyway.
- *Lower the office's time when the clocks go back, and keep the old one beside it.* Peers that had missed the file would raise it again. Now the maximum stays, and only a doubt is added,
  so a replica that has yet to hear of the doubt repeats what was already given, and nothing new.
- *Withhold the office's time whenever it is ahead of the clocks, with nothing stored.* It would come back by itself, and overstate, if the link died before the clocks reached it.
- *Stamp lines at the node that takes them, and rely on its gate.* A line that is stamped on waking can wait out the gate and then be saved. Nodes may also be 2 s apart, which reorders two writes.
- *NULL for a sample whose time has come, but which was stamped over 26 hours after its write.* One leap of a device's clock would then blank a sound series. `latest` keeps its rule, and names what it passed over.
- *Forget a dead node's clock altogether.* The leader's stamps would follow a fast clock whenever a node is down. The reading still breaks that tie, which the office checks, but vouches for nothing.

**Wrong guesses.** Deleting the correction of write times outright would have hidden every sample from a spell of slow clocks. What went is the present as a witness: the time of a write
now follows the same rule as any other, and goes back only at an audited `clock`. And entries that a leader appends together shared one reading of its clock, so two requests without times would have overwritten each other.
An independent test then showed stamps going back, at an election between clocks 2 s apart and after a step of all of them, so `latest` kept an old state for good. It had seemed too costly to refuse writes for a clock. Now an entry's time rises through any step back of up to 10 s, and a stamp counts as a time given, so a larger step makes such lines wait.
The same test showed that the office must not wait for a file to see that its clocks went back: with a dead diode it vouched for the next hour. After an upgrade from 0.2.0 it seemed enough to wait for the plant's first file, but that brought back the time of the last write for a second, or until a gap was filled. The last file that the old release noted now bounds the doubt.

**A machine that has stood still** counts as restarted, since a peer that was cut off cannot tell a suspend from a revert. Dropping the condition about being out of touch was not enough:
stamps that waited in a socket show a standstill 50 ms at a time, and none reached the limit of a second. The pieces are now summed, less a tenth of the time that passes, which is more than a time daemon slews.
Because a sleeper now finds out, it simply forgets its readings of other clocks and what it has heard of its plant. That replaced the watch for leaps at the plant, and the second round of a read at the office.

**Price.** One command after a large correction. A wait if one node is dead while another is suspended, or has a wrong clock. A plant whose three clocks are all over 2 s apart no longer answers for the last seconds,
nor takes lines without a time. An office that is filled from exports needs the command before it bills.
