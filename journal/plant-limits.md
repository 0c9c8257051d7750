# Making a plant's limits hold

## The series limit

Each request was checked against the catalog as it was parsed, so requests in flight together could pass
`plant.series_max` by their own size. Reserving room on one node would still let three nodes overshoot, and a
setting cannot be read while applying, since nodes that differ would cut different spans. So a batch with names
carries its limit, and every node skips it alike if the room has gone. Its writer gets 503; the retry is parsed
against the newer catalog and loses only its new series. The verdict counts names by the log's own series count,
because after a restart the catalog may be ahead of the log.

## Memory

Peak MB of the largest node under `bench/crowd.py`: 48 writers, requests of 30 MB or the most allowed.

| | typical | short | fields | texts | series | noise |
|---|---|---|---|---|---|---|
| Before | 1,057 | 1,422 | 1,544 | 1,373 | 1,591 | |
| The same, with blocks over 1 MB mapped | 380 | 589 | 780 | 976 | 1,172 | |
| Four heaps; 2M samples and 500,000 strings a request; one large write at a time | 258 | 335 | 261 | 295 | 540 | 680 |
| As it stands | 219 | 250 | 253 | 312 | 317 | 483 |

Up to two thirds was free memory: glibc gives each connection's thread a heap, and each kept what its largest
request had needed. The rest grew with the request, which a node holds whole in several forms because it is saved
whole. 32 MiB of text can be 8M samples or 2M strings, so the limit on text bounded little. Cutting a request into
several entries would lift the new limits, but a write that got no 204 could then be saved in part. `weir load`
halves a batch that gets 413.

Long random strings took four more rounds, two of them guided by heaptrack:

- Ticks that wait to be encoded were counted in rows, so a dozen ticks of 24 MB could wait. Now they count bytes.
- Merging held a seal's strings decoded, twice: 214 MB of a leader's 740. A seal now closes at 12 MiB of strings.
- Five of those small seals could then await their merge, so that bound follows the size of the last seal.
- Bodies that only waited for their turn held 64 MiB.

Wrong turns:

- Halving the log's cache of unapplied entries seemed to cut throughput to a tenth. The machine was overloaded
  then, so the cause is unproved; it was put back.
- With less room for bodies, 48 gzip requests all ran out of it halfway, and 3 were saved in 15 s. Each now asks
  first for the size in its trailer, and 38 were saved in 10 s.
- The smaller room at first applied to every kind of node. At an office, a refused diode file is a lost one.

## Telegraf's batches

Telegraf's `influxdb` output logs a 413 and drops the batch. Its default batch is 1,000 metrics, which
passes a limit with log lines of 8.4 kB, with 251 new series in each metric, or with metrics of 33 kB.

| Option | Why not |
|---|---|
| Raise the limits | The table above is the price, and 1,000 lines can still pass any limit that a node can hold |
| Answer 503 | Telegraf would send the same batch for ever, and lose all that waits behind it |
| Commit several entries as one | Each node would again hold the whole request, and a tick could not close meanwhile |
| Save a batch in parts, if `User-Agent` names Telegraf | Built in 6e2de27: 225 MiB took 1.9 to 2.0 s, with a peak of 190 MB. Removed, since a reader could see a part of a request, and whole requests are a fixed rule of the design |
| **Let that output pass the limits that only save memory, and register its new series ahead** | Chosen |

The output is known by its `User-Agent` and the path `/write`. Its batch is limited only by the body's 32 MiB and by what a log entry holds.
Names are the exception, since each repeats its key, so 300,000 of them outgrow an entry whose text is 6 MB. They go first, in entries
that have no samples, and the samples follow in one. The wide case was the worst: its series stayed new, so every batch was dropped.

Peak MB of the largest node under `bench/crowd.py`, with batches of 30 MB sent without a pause, one run each:

| Writers | logs | wide | states |
|---|---|---|---|
| 1 | 435 | 236 | 385 |
| 6, on all nodes | 538 | 324 | 627 |

Other clients can split a request, so they keep the limits that hold a node under 512 MB.

A batch of over 32 MiB still gets 413, as it does from InfluxDB 1 at 25 MB. No answer saves it. Telegraf's source shows that a 503, or a 413
whose body is not JSON, makes it keep the batch, but it then sends nothing else until its buffer overflows. That drops at least a part of
the batch, and on a busy collector more than 413 does. Changing its settings empties the buffer. Only saving in parts would lose nothing.
Telegraf itself was not run: neither Debian nor conda-forge had it. `tests/test_telegraf.py` sends what its source sends.

## Days left

The alarm needs an hour of readings. libfaketime stops the loop's timers, so a one-node plant ran with only its
monotonic clock made 60 times as fast, on a volume of 400 MiB that lost 144 MB a day. It was quiet at 50 minutes, and
at 66 said 2.8 days, where 2.86 were left.

## Names without end

A changing text in a tag filled the 256 MiB of names, and then no sensor could be added. Freeing the names of
deleted series was ruled out: ids are dense, catalogs are read without locks, and hidden samples stay for the
auditor, on both sides of the diode. So the largest measurement stops once 80% is used, an alarm names it at 60%,
and the limit is a setting that travels in the entry.

## Back-fills and full disks

Files inside the link's window cannot be dropped, so a back-fill that filled the disk stopped live data for
eight hours. Reserving the measured live rate times the window fails at commissioning, when the back-fill
comes first and the rate is nought. A fixed third needs no measurement. The price is that a back-fill is known
by its timestamps, so a flood of current samples still fills the disk.

## Writes that stalled in a storm

Three nodes and three busy loops on three cores, at 1.5 million samples/s for 90 s, on a busy machine; one run each.
At fe9868f the first seal, at niceness 10, was not done when the second closed. Applying paused behind it, and every write
timed out for 25 s, and again from 82 s on. With a plant's sealing and copying at normal priority no write failed:
p99 58 ms, and the slowest 1.7 s. On two cores with random values, which is more work than they can do,
writes still get 503 for seconds at a time, since back-pressure is all or nothing.
