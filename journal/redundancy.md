# Crossing blind: echoes for lost files, carousels for lost hours

The plant never learns what arrived. Whatever can be lost must therefore be sent again on a schedule
that assumes the worst, and the only questions are what to repeat, how often and in what form.
Current figures are in docs/reference/performance.md; those here were taken when each choice was made. The
reboot and outage carousels have since become one overlay, with one echo fewer and one parity shard
more (overlay.md).

## What diode tools do about loss

The three open tools whose manuals were read for this page all treat a transfer as one event.
hairgap (cea-sec/hairgap) adds forward error correction, and advises 50% redundancy in large blocks
against bursts; its receiver must be started first. godiode (klockcykel/godiode) offers a bandwidth
cap and an HMAC, and advises larger socket buffers. pydiode (ClarkuCSCI/pydiode) sends one stream to
a receiver that is already listening. None of the three describes a way back from a receiver that
was away for an hour.

No code can give one, either. If any 10 minutes of the link must hold any 8 hours of data, the link
must carry 48 times the data rate, always. That is a carousel, whatever its packets look like, and it
is why the budget is stated as a catch-up time and quoted with a share of the link.

## Live spans: copies against a short code

Both were built over the relay's diode, with real Reed-Solomon decoding (`link_alternatives live`,
commit 676054b; removed in b5807cf). Five million files, 0.2% lost, one every 72 ms, all with the
10 s hiccup carousel behind them. The wait is what loss adds to a span's lag, in strict order.

| Scheme | Copies | Independent: p99.9 | Bursts of 5: p99 | p99.9 | p99.99 |
|---|---|---|---|---|---|
| 8+2 code alone | 1.25 | 0.43 s | 3.10 s | 8.28 s | 10.4 s |
| 8+2 code, and the last 3 s every second | 4.25 | 0.36 s | 0 | 0.86 s | 1.66 s |
| 4+4 code, and the same | 5 | 0.22 s | 0 | 0.79 s | 1.66 s |
| one copy in the next file, and the same | 5 | 0.07 s | 0 | 0.86 s | 1.66 s |
| copies 1, 3, 7 and 15 files later | 5 | 0.07 s | 0 | 1.44 s | 8.57 s |
| **copies 1, 3, 7, 15 and 31 files later** | 6 | 0.07 s | 0 | **0.58 s** | 1.94 s |

A short code is cheap and useless against bursts: with the one-second carousel behind it, it is no
better than a plain copy, and slower for a single loss, since parity waits for its group. The first
design was the fourth row. Its p99.9 of 0.86 s leaves nothing of the 1 s target for the tick and the
commit. Doubling ages heal a burst within about its own length, cost 0.3% of the link more, and
replace a carousel and its cursor by a list of five numbers. They count files rather than time, so
they do not flood the link after a stall, which was the objection to a ladder of ages for old data.

## The outage carousel: plain against coded

A coded carousel sends random combinations of one shard from every span in the window, so that any
packet helps whichever spans are missing, and a short outage heals in proportion to its length. It
was built with ISA-L on real bytes, with the decoded shards checked (`link_alternatives carousel`,
same commits): one column of 500 shards, scaled to the 96 columns of a span, at the same 23 MB/s, on
a busy machine.

| Outage | Plain, 32+4 | Coded: on the link | Coded: sender | Coded: each replica |
|---|---|---|---|---|
| 10 min | up to 540 s | 10 s | 8.2 cores | 85 CPU s |
| 1 h | up to 540 s | 58 s | 4.9 cores | 125 CPU s |
| 8 h | 540 s | 464 s | 3.6 cores | 247 CPU s |

(The sender's work is the same in each row; the spread is the machine's.) The gain is real, and the
price is out of reach: each byte sent needs 500 read, 11.7 GB/s all day, where the plain carousel's
parity takes 0.004 cores and a plant node has half a core. Making 8 combinations in a pass would
still read 1.5 GB/s. The office would also have to keep the window's spans byte for byte, and so not
compact them. Plain won. The reboot carousel buys the commonest short outages back for 2.2% of the
link.

## Shards

- **Stripes.** A 22 MB span as one 32+4 code has shards of 700 kB, and an incompressible one 2.6 MB.
  Cutting spans into stripes of at most 32 × 256 kB keeps files even and the coder's memory at 8 MB.
- **Parity.** The planner computes a stripe's failure exactly, over a two-state loss chain, and takes
  the least parity that gives 1e-6. Shards 16 files apart are still 3% correlated in bursts of 5,
  which is what makes 32+4 necessary where independent loss would allow 32+3.
- **Memory.** Interleaving 16 files apart keeps about 900 MB of spans in flight. Data shards are read
  from the span's file when due, and parity is computed when its first shard is due. Stripes begin
  at different shards, so about one in nine has parity in memory, even in a backlog.
- **No ramp.** Starting a span every so often would take 41 s to reach the full rate after each
  failover; starting a block of spans together makes each one's period vary by 41 s. A span joins
  when the bytes still in flight fall below half a spread's worth, which has neither fault.

## Live spans behind a gap

Two long catch-ups ended with 7 to 9 s on a gap in the newest live spans. The office held live spans
in 64 MiB and refused the furthest beyond that, so they came again only with the hiccup carousel. A
live span waits for its seal and then for the sealed span's flight, up to 101 s: 140 MB of
incompressible data. During a backlog the carousels stood still, and no sealed span came at all.

Evicting the oldest instead would only move the gap, to spans that may have left the hiccup carousel.
Keeping live spans back during a backlog would stop an office that already has the backlog, as after
an import. So the bound is 256 MiB, and a span sealed during a backlog joins it at once, for one more
copy. Side by side, after 30 minutes of incompressible data, the old build evicted about 380 spans on
each replica and took 134 s; the new one evicted none and took 126 s. Above about 2.5 MB/s of live
spans the tail is back, and is at most a turn of the hiccup carousel.

## A repair that could not arrive

The first end-to-end test of the seal checksum made all three replicas differ from the plant. They
alarmed and condemned their files, and then waited for ever: the intake dropped every packet up to a
replica's applied position, so neither a carousel nor a resend reached a store that wanted it. The
store's own tests offered the span directly. Replicas now report their damaged ranges.

## Wrong guesses

- A turn was taken to be the catch-up time. But a newly sealed span waits up to a turn to join and
  then flies for a spread, while its live spans have left the hiccup carousel. A test with a 50 s
  budget took 50 s on a 45 s turn. New spans now join at once, and the outage carousel's window
  begins a spread before the reboot carousel's ends.
- Stretching all carousels alike on a slow link made the hiccup turn longer than its window, so a
  burst of 3 waited over 75 s for a sealed span. Its turn now at most doubles, if a quarter of the
  link allows.
- With a margin of two catch-ups less one seal, small budgets gave the oldest span one turn rather
  than two, and `weir plan` could meet no budget under 7 minutes at 10% loss. The turn is now at most
  half the margin.
- A new leader first went on from the oldest span in flight. That repeated half a spread, and a
  failover during a catch-up cost 21 s, in virtual time (556 s against 535 s) and on real processes
  (96 s against 75 s). The note now lists each flight's progress, and it costs 2 s at most.
- With one file a second the spread is nine minutes, and the reboot carousel's flights outlasted its
  window. No spread is now longer than its carousel's turn.
- The manifest's times were those of writing the file. The simulator found a leader that could not
  commit and kept announcing fresh times with an old head, so the office called itself complete. The
  times are now those of the last tick that closed.
