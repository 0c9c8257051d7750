# What each byte across the diode costs

In `bench/cost.py` the link carries 260 bytes for each sample, nearly all of them repeats. So a tenth of a nanosecond
a byte is 26 ns a sample, and the aim for the whole plant is about 1,050. The link's threads at the plant **fell from 635 to 475 ns, and
no further**: most of what is left is TLS and the kernel.

Figures are CPU time on a virtual AMD EPYC (2.6 GHz, AVX-512, Debian 12) at a load of 30 to 65, where equal runs differ by 10%.

## The roofline

Each step alone on a warm buffer, and its share of 4dd3edd's profile. All are ns for each byte of a file; multiply by 2.6 for cycles.

| Step | Alone | In the profile | Best found |
|---|---|---|---|
| Reading a term from the page cache | 0.06 | 0.20 for all terms | the same |
| Its checksum, and its XOR | 0.02 and 0.04 | 0.15 for all terms | 0.02 and 0.03 |
| Parity, 32+5 | 0.08 | little: it is kept | 0.05 with ISA-L 2.32 |
| The packet's hash | 0.64 | 0.77 | **0.22** |
| AES-256-GCM, at each end | 0.28 to 0.41 | 0.53 at the plant, 0.45 at the office | 0.10 with a newer OpenSSL |
| Copies before TLS | | 0.19 | 0.12 in the profile |
| TCP on loopback | | 0.66 sending, 0.43 receiving | 0.43 and 0.29, in a profile with corking |

With these libraries, the steps come to about 1.4 ns a byte at the plant, or 360 ns a sample. It now spends 1.8.

The office was already reading and hashing only the packets that a replica lacks. From a folder it reads only a file's head.
Over HTTP it must decrypt everything, and that is the cost which the profile shows.

## Each change

`bench/cost.py --seconds 20`, the builds side by side, three times, with all rows checked. CPU-ns a sample by thread, from `schedstat`.

| Build | Cutting | Uploading | Receiving at the office | Link, Mbit/s |
|---|---|---|---|---|
| fe9868f | 431, 457, 493 | 318, 301, 335 | 275, 269, 311 | 286 |
| 4dd3edd | 289, 294, 316 | 334, 341, 353 | 304, 305, 347 | 308 |
| The hash in parts (665de92) | 169, 177, 189 | 306, 319, 346 | 294, 306, 343 | 307 |
| XXH3's own dispatch, a wider XOR, and the last chance's bytes (d219f11) | 177, 183, 189 | 325, 327, 352 | 298, 318, 341 | 316 |
| Uploads from pieces, bodies read in steps, and other work on TLS reads (2682263) | 173, 169, 197 | 300, 303, 328 | 239, 268, 290 | 315 |

In those runs the whole plant cost 2,097 to 2,355 ns at fe9868f and 1,224 to 1,435 at 2682263, and the office 1,721 to 1,971 and 724 to 860.
Much of that is not the link's.

**The hash in parts** gains 120 ns. One SHA-256 stream waits for its own last round, even with the processor's SHA instructions. Sixteen streams
fill an AVX-512 register. So a packet is cut into 16 parts, and its hash is the SHA-256 of theirs. That is as hard to forge as SHA-256, since the signed
label fixes the length and so the parts. The office gains the same for each packet that it wants, which in a catch-up is nearly all.

| ns a byte | OpenSSL, one stream | Intel's multi-buffer library: SSE or AVX2, with SHA instructions | AVX-512 |
|---|---|---|---|
| | 0.64 | 0.44 | 0.22 |

- Hashing whole packets side by side would have kept the format. But a default file has 9 packets for 16 lanes, and the office often wants one.
- BLAKE3 has no C library in Debian 12, so it was not timed.
- Hashes cannot be kept from turn to turn: an XOR of the same shards seldom comes again. Signing each shard's hash instead would let a forged packet
  into the solver, where it cannot be told from a true one until its other terms are known.
- The library adds 13 MB to the program. It refuses a processor without AES instructions, where the parts are hashed one by one. That path, and
  each of the library's four instruction sets, gave the same hashes when forced.

**XXH3.** Debian's plain entry runs at 0.26 ns a byte, and the one that picks its instructions at run time at 0.016. We had taken XXH3 for slow, and
given shards a CRC. This gains nothing in the table, where few spans are verified. It makes every checksum of a span, a log or a frame above 240 bytes cheaper.

**XOR.** Blocks of 64 bytes went through the stack: 0.042 ns a byte. Blocks of 16 take 0.026. An AVX2 clone (d4be318) took 0.023, and its resolver
crashes under ThreadSanitizer. None shows in the table, since the loop waits for memory.

**Uploads from pieces** save one copy of each file: 340 against 359 ns in one run, which is within the noise.

**Bodies read in steps.** The server sleeps until 256 KiB have come, or for 5 ms. With and without that, side by side, receiving took 276 against 286,
260 against 288 and 295 against 320 ns. The uploader gained about as much, since on loopback it pays for the wake-ups.

## What lost

The tight loop uploads a file of 2.7 MB over TLS every 10 ms. Its figures are ns a byte, as the median of 15 runs, or of 5 for the ciphers.

| Idea | In a tight loop | At the real pace |
|---|---|---|
| Corking the socket, so that TLS records share a segment (9f6f160; removed in 7b53614) | 1.15 to 1.06 | the plant +45, -9 and +16 ns, the office -29, -3 and -12 |
| Our own HTTP client on a buffered socket, in place of libcurl | 1.15 to 0.91 | 297 against 313 ns, and 253 against 249. Not worth a second client |
| AES-128-GCM, or ChaCha20-Poly1305 | 0.87 and 0.85, against 0.88 | ChaCha20: 314 against 305 ns |
| 32 shards for a small span, not 16 | | the same bytes, and cutting 233 against 174 ns |

Only the corking was committed. The other figures at the real pace are single runs. The test machine's kernel has no kTLS.

## Why the link carries more than fe9868f's

We guessed at the smaller stripes, and were wrong: with 32 shards the plan asks for 32+16, which is the same half again as 16+8. Parity is now sized for five times
the budget's loss, where fe9868f had 32+13. That is 7%, and the last chance adds 3%. The benchmark's turn of 12 s makes parity dear, since a stripe's
shards cannot be spread. On the default budget the link's use is 26.3%, against 25.0%.

## What is left

Debian 12's OpenSSL 3.0 does not use the processor's vector AES. The same program with OpenSSL 3.6 loaded, in one run side by side, cost the plant
1,132 ns against 1,260, and the office 620 against 718. That needs no change to Weir, only a build on a newer system. We did not bring our own OpenSSL,
whose security fixes would then be ours to follow, or put another library's AES under TLS by hand.
