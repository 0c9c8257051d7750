# Lag over a one-way link

## The problem

A file that seems 20 s late may have been 20 s in the diode, or may come from a clock that is 20 s
slow. No exchange can settle it. A wrong small lag is the worst answer: it tells billing that all is
well.

## Options

These were judged on the cases in `src/office/lag/lag_test.cc`; only the last was built.

| Option | Fails when |
|---|---|
| Wall clock less wall clock | either clock is wrong or steps; lag can be negative |
| Least delay between the monotonic clocks, alone | the baseline begins while a queue drains: after a restart, files 8 h old would show no lag |
| The same, stored | a monotonic clock breaks off at each boot and failover, and the stored number then means nothing |
| Least delay, with a new baseline believed only on evidence | files are steadily over 30 min late from the very first |

## The choice

What survives a restart is the offset between the wall clocks, learnt while the delay was known. A
new baseline is believed if the wall clocks, with that offset or with none, agree with it; if the old
baseline bounds it within a second; or if the plant itself sees files wait that long. Files that
seem early can only mean a wrong clock. Otherwise lag is null, with the reason.

The one guess is at first contact: a steady lateness of over 30 minutes is taken for a time zone or
an unset clock. Without it such a plant would never show a lag. A replica with an empty disk takes
its peers' offset, so that it does not make the guess a second time.

The baseline may rise by 50 parts in a million, for quartz drift. A delay that grows more slowly
shows in `clock_offset_s` instead.

## A wrong guess

A heartbeat with no newer position was taken to prove that nothing had been saved. The simulator
found a leader that could not commit, with a saved write in a tick that it could not close: lag
showed 0.06 s while the write was missing. A manifest's times are now those of the last tick that
did close.

## One file proves nothing

A replica on a restored disk, with its clock 9 s behind, first heard a replay 9.7 s old and showed a
lag of 0.7 s (one simulated seed in 30,000). A replay comes all at once, so a new baseline now needs
the least delay to come a second time, a second or more later. Asking for an even pace throughout was
rejected: a diode that delivers in batches never has one. After an ordinary election the old baseline
bounds the error to 3 s, so lag stays known there.

That case needed a coincidence. Thinking it through showed one that needs none: files that seem early
are blamed on the clock, so a replica that restarts with a slow clock behind a diode that is steadily
60 s late showed no lag. Its peers know better. Each now reports its reckoning of the plant's log
time, and a replica takes any that makes its own lag larger by over a second. A stale report can only
make it smaller, and so is ignored.

On real processes, with a delay growing to 8 s, a restarted replica then showed no lag for as long as
the delay lasted, to every query that it answered, though both peers knew it. So after a second of
reports their reckoning also stands in for a baseline that nothing else vouches for.

One seed in 18,000 then had a node whose clock was 1,000 hours ahead at first contact, behind a queue
that was 10 s long and growing. "Steady" had only meant that the least delay no longer fell. It now
also means that the present file is near it.

## What the figure rests on

A steady delay could still hide behind a wrong clock, and the status showed that figure like any other.
Going through every way in which a baseline is made or moved gave these:

| Case | Shown, and true | Now |
|---|---|---|
| An election brings a leader whose clock is an hour ahead | 0 s, 60 s | The delay is carried over, if it had held for 3 s and log time leaves room only for an election |
| The plant's clock steps while all replicas restart | 0 s, 60 s | The last file with a known delay is stored. If the office's two clocks have kept together since, there was no boot and the baseline stands. After a boot, log time still shows the plant's step |
| A queue drains by less than 0.25 s a file | 0 s, 8 h | Steadiness is judged from where the delay last settled, not from the file before |
| A draining queue passes the clocks' offset | 0 s, 50 s | "Someone has set the clock" is believed only at a settled delay |
| A delay of 20 s lasts for a day | 15.7 s, 20 s | The allowance for drift had been eating it. While all files are late, the baseline moves only as the least of them does |

Carrying any last delay through a failover was a wrong guess: a diode that keeps its files through a power cut
delivers them as late as the plant was down, which looks like an election behind a slow diode. Hence the 3 s.

The rest cannot be removed: clocks that disagree from the first, an office clock that comes back slow from a
boot, and a delay that grows no faster than quartz drifts.

| Option | Verdict |
|---|---|
| Null | A site with a clock in the wrong time zone would never see its lag grow |
| An alarm | The same site would have it for ever, and learn to ignore alarms |
| The figure, marked as a lower bound wherever it is shown | Chosen: `lag_basis` |

The mark must survive what the baseline does, or a guess would be stored as an offset and vouch for itself after
a restart. So each baseline carries how far it has moved since the wall clocks agreed with it, to disk and to peers.

## A silence that flickered

Each replica declared a silence at its own tick, up to 100 ms apart, and reads turn to a replica that is still `live`.
So one query could say `silent` and the next `live`, without a notice. A PostgreSQL test met this once on a busy
machine. A read now judges silence at its own time, and replicas differ only by when the last file reached them.

## An outage that a slow clock cancelled

In the history checker's seed 203003 a chain had a gap, and its plant had stood still for 2.3 s since. The lag was rightly unknown, until
a leader whose clock was 3 s slow took over. Wall time and log time then agreed, and the lag showed 2.3 s too low for 8 s. A replica
now remembers an outage until its data has passed it. Calling the lag unknown after every election would be exact, but blind through most catch-ups.

A second reading found two ways round that memory: it was kept only while the lag was unknown, and only for the first outage. It now
covers every outage since the data held, so the lag stays null until the data reaches the session that was last heard to follow one.

## A suspended plant

Log time stops with the machine and the session goes on, so a plant that stood still for 44 s showed a lag of 44 s from then on.
Setting its clock did not help, and an election carried the error over. Until the clock is set, nothing tells this from a slow diode.
After that, one thing still looks the same: a diode that slows by just as much as the plant's clock wrongly leaps.

| Option | Verdict |
|---|---|
| The plant reads `CLOCK_BOOTTIME` | Exact for a suspend that the guest knows of, blind to a paused or restored virtual machine |
| Null after a leap that matches the delay | Hides all later growth, perhaps for months |
| Move the baseline by the leap, once the delay has settled at it, and mark the lag as a lower bound | Chosen |

Replicas take the larger of each other's lags, so the first to move would be pulled back by the others. Each therefore reports how much
suspended time it has allowed for. That is not stored: after an election, or a restart of all replicas, wall clocks that agree confirm the lag as usual.

## Could it be much simpler?

The estimator has over 400 lines. Three rivals of about 20 lines each were run against its 33 tests. Each keeps only the
least delay of the present session, takes a peer's if that is less, and stores nothing. The counts are of checks on
the figure, some of them in loops.

| Rival | Tests failed | Figure too low | Too high | Null where it is known today |
|---|---|---|---|---|
| The least delay, marked as a lower bound unless the wall clocks agree now | 25 | 11 | 6 | 5 |
| The same, but null unless they agree | 22 | 0 | 1 | 46 |
| The larger of that and the wall clocks' difference | 24 | 4 | 16 | 0 |

"Too high" includes any figure where the test wants null. The first rival shows `>=0s` for a diode that is 60 s slow, from each
failover on, and so ends the `behind` alarm. The second is honest, but a plant whose clock is 2 s wrong would never show a lag,
and a substation's clock is often all that it has. The third shows a lag of hours for a wrong time zone, with an alarm for ever.
None is both simple and as useful, so the estimator stays. The rivals were throwaway code, and are not in the history.

## An outage that the plant's clock cancelled, unheard

In the simulator's seed 3010445 a plant was down for 11 s while its link was dead, and came back with its clock 9.8 s behind. Log time
omits such a pause, and now wall time did too. A halted chain showed a lag of 14 s where 25 s was right. Nothing that the plant sends can
tell this from an ordinary election, so the plant's clocks cannot be the only witness.

| Option | Verdict |
|---|---|
| The plant reports how long it was down | It has only the same wall clock to go by |
| Unknown whenever an election lies after the data held | Exact, but blind in each catch-up with a failover in it |
| The same, unless the office's own clock shows that the pauses were short | Chosen |

Each manifest lists its sender's election, with the log time. Between a session that the replica heard and the present one, the baseline
rises by the sum of all pauses, whatever any wall clock did. So a replica keeps the last 32 baselines. Data from before the election has a
lag if a baseline from no later than that data is within 1 s, plus 2% of the data's age, of the present one. That is the tolerance that the
wall clocks already had. With no election since the data, nothing changes, also after a boot of the office.

The price: if the office has booted and the plant has had an election since the data held, the lag is unknown until the catch-up has passed
that election. The seed passes, with the model as strict as it was.
