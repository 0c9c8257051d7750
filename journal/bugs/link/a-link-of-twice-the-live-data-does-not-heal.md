# A link of twice the live data does not heal an outage (open)

**Found by** the project's own tests. `weir plan` refuses such a link, the plant raises `link_too_small`, and a gap halts the chain with a code that works.

**Cause.** Each sample crosses in a live span and again in its sealed span, which has other bytes. An office can cancel only sealed bytes out of a mix, and cannot learn them from under one copy. So two copies are spent before any repeat.

**Why no schedule mends it.** With these files, twice the live data has room for two of three things: live spans, sealed spans and repeats.
Without live spans the office is always one or two minutes behind, where 10 s are promised. Without first flights it is a window behind after each lost file, as [was measured](../../the-smallest-link.md).

A code over the live spans could do it, since the bound is twice the live data. That needs a new format of diode file, and receivers that keep a day of live spans. It was not attempted.

**Test.** `NarrowLink.KnownBugALinkOfTwiceTheLiveDataHasNoRoomForRepeats`.
