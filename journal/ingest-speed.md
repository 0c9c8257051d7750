# Faster ingest: vectors, page faults and a Huffman code

The aim was twice VictoriaMetrics' samples a CPU-second in requests of a few hundred lines, and three times in large ones. Large requests
meet it. Small ones meet it at 500 lines, and at 200 lines only from eight connections on. All figures are from a 32-core virtual machine
(Zen 5, with AVX-512) at a load of 20 to 500, where equal runs differ by a quarter.

## Where the time went

At 4dd3edd, with 8 connections and three nodes summed, a sample cost 637 ns in requests of 2,000 lines and 1,075 in requests of 200. So a
request costs about 440 µs whatever it holds: syncs, peer messages and the wake-ups between them. Of the 637, the codec had about 230,
parsing and applying 105, and page faults 45.

With both threads of a core busy, this code runs about 9 instructions a nanosecond. A field of 27 bytes needs about 150 to be read, named and
written, and took over 400. The codec's [floor](span-codec.md#version-2-less-time) assumed one row at a time, which vectors undercut.

## Each change

| Change | By itself |
|---|---|
| The codec's loops in vectors (3c60ba8) | encoding -14%, verifying -15 to -29%, sealing -5%, compaction -20%; the same bytes |
| A live block's times in one pass (53cbecb) | encoding and verifying -3 to -5% |
| Tick buffers are kept (3a9267b) | 1.94, 2.13 and 1.99M samples a CPU-second became 2.30, 2.11 and 2.39, for 10 to 15 MB more. That compares the allocator's threshold alone |
| Plain fields in vectors, and one comparison of a line's key (c027ebc) | parsing 65, 82 and 65 ns a sample became 49, 61 and 50; applying -29%. With one field a line, parsing gains only 4 to 6% |
| A Huffman code of our own (05c334f) | encoding -7%, sealing -5%, decoding the same; sizes below |
| Names are read one at a time (e0dafbf) | checking a seal of 40,000 series and 1.8M rows: 17 to 12 ns a row |
| A small gzipped or chunked body gets a small buffer (c8f194b) | not timed |

The codec's rows are from one to four pairs of `span_bench`, each pair on one core at the same time. All of it together, three runs, in ns a sample:

| | Encode | Verify live | Seal | Check seal | Compact | Verify |
|---|---|---|---|---|---|---|
| fe9868f | 67, 57, 55 | 31, 26, 25 | 104, 76, 75 | | 53, 47, 46 | 13, 13, 16 |
| 4dd3edd | 56, 47, 46 | 23, 19, 18 | 87, 66, 65 | 17, 13, 13 | 42, 39, 38 | 11, 11, 13 |
| e0dafbf | 47, 38, 38 | 18, 14, 14 | 76, 59, 59 | 10, 8, 8 | 36, 28, 27 | 9, 7, 7 |

That is about 30% below fe9868f, and not the half that was wanted.

**Vectors.** `-march` had given nothing three times, since the loops branched on each row or carried state. Now a loop that seldom has anything to do
tests 64 rows at once and visits the few that pass (`span/scan.h`), and a stream's numbers are split only when it is flushed, 64 at a time. The row hash
is XXH3 spelled out in products of 32 bits: 1.0 ns a row against 2.3 with AVX-512, but 2.7 with AVX2, where the library's code stays. The compiler makes three
versions of each loop from one source, so no processor is shut out. All three gave the same spans for the generator and the six real sets. Only the AVX-512 one was timed.

**The parser** is the exception, with AVX2 written by hand, because it needs instructions that the compiler does not choose. It refuses nothing: what it
cannot read goes to the general parser, and a test compares the two on 200,000 odd lines.

**Page faults.** 18M samples caused 209,000 faults, over two fifths of them in a tick's columns. A tick that followed a small one grew by doubling, and
the allocator gave the memory back after each. `bench/crowd.py noise` peaks at 485, 345 and 320 MB, against 481, 312 and 312.

**The Huffman code** had been rejected as a second coder to keep for ever. But zstd had become the largest item, at 6 to 8 µs for 2,000 tokens of noise in which it finds no
match. The gain in time was half of the guess, since reading is no faster than zstd's. It stays for that and for its bytes. zstd is still tried where a sample finds long matches.

| Bytes, sealed | fe9868f | 4dd3edd | 05c334f |
|---|---|---|---|
| devices at 50 Hz, 30% left out, no jitter | 9,914,539 | 9,915,019 | 9,340,682 |
| the same, 5% left out | 11,602,748 | 10,738,477 | 10,850,959 |
| generator | 42,488,915 | 40,622,039 | 40,287,463 |
| indsl | 5,735 | 5,712 | 5,576 |
| pmu, all columns | 746,410 | 715,057 | 712,892 |
| nrel | 22,748 | 17,692 | 17,651 |
| openstef | 86,539 | 85,712 | 85,133 |
| solar | 27,261 | 27,196 | 26,390 |
| telegraf | 11,233 | 11,166 | 10,673 |

No set that was weighed is larger than at fe9868f, live or sealed. Why the second row grew by 1% was not found out.

Reading one borrowing series (`--devices-hz 50 --missing 0.3`) took 1.09 to 1.31 times fe9868f's time in eight of nine runs side by side, and 1.58 in the other; the median is 1.27.
4dd3edd took 1.25 to 1.51 in three of those runs. So the earlier figure of 1.7 did not come back, and little of the difference is due to these changes.

## Against VictoriaMetrics

`bench/ingest.py --cases mixed` at e0dafbf, against Debian's 1.79. No newer one was found in Debian 12 or conda-forge. Weir also had the log's changes, such as the third node's batches.
Each cell is Weir's samples a CPU-second as a multiple of the peer's, in three runs.

| Lines a request | 2 connections | 4 | 8 | 32 |
|---|---|---|---|---|
| 200 | **1.35, 1.41, 1.14** | **1.50, 1.84, 1.51** | 2.02, **1.99**, 2.12 | 2.32, 2.11, 2.17 |
| 500 | | 2.94, 2.79, 2.97 | | |
| 2,000 | 4.58, 3.65, 3.97 | | 3.78, 4.30, 4.57 | 3.82, 3.90, 3.50 |

The peer made 0.51 to 0.78M samples a CPU-second here, and up to 0.97 on a quiet machine before. Contention has hurt it more than Weir, so **a quiet machine may give lower ratios**, and 200
lines on 8 connections has no margin. With few connections nearly every request has a round of syncs to itself, and the peer syncs for none. One run of half the length, on 8 connections, gave
1.25 for `narrow` and 1.81 for `gzip` at 430 lines of one sample each, and 3.6 and 3.5 at 4,300.

Against fe9868f, at 2,000 lines on 8 connections, in six alternating pairs:

| | fe9868f | e0dafbf |
|---|---|---|
| M samples a CPU-second | 2.16, 1.91, 1.69, 1.96, 2.27, 2.07 | 2.90, 2.34, 2.65, 3.01, 3.10, 3.11 |
| M samples a second | 9.2, 8.0, 3.5, 4.7, 9.9, 6.0 | 10.5, 3.2, 9.0, 8.9, 7.2, 12.0 |

The second row is mostly the machine's load. Its median and its best are higher now, but it needs a quiet machine.

## What failed

These were tried in a working copy, and none was close enough to be kept as a commit.

| Tried | Result |
|---|---|
| A portable parser that reads eight digits from a word | 11%: each field still waits for the one before, and takes 110 instructions for its number |
| mimalloc, or huge pages | no faster, in the seal or (mimalloc) on small requests |
| Prefetching a seal's inputs, again | the misses moved into the prefetch. Its sort waits for 830 inputs' rows, and is still the largest part of a seal |
| Sorting a tick by row numbers, then gathering | nothing, for small ticks or large |
| Merging a clock's extras eight at a time | one series 10% slower |
| Letting the code for repeats take larger streams from zstd | up to 6% more bytes in live spans |
| Trying no decimal form where a run's samples have many digits | not kept: it would cost about 3 bits a value where an export prints 15 digits |

## What is left

Encoding a live span of devices that leave many fields out costs up to 30% more than at fe9868f, for 25 to 46% fewer bytes. A connection's thread sleeps twice for each request, and
letting the loop send the 204 would save one of those, about 4% on small requests.
