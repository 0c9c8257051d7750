# `weir load` failed over a slow line

Found by an independent test of the clients. At 0.8 Mbit/s every try timed out, and the load ended with a part saved.

**Cause.** Four batches of 2 MiB shared the line, and each had 60 s.

**Fix.** A lane begins with 16 KiB, doubles its requests while they take under 10 s, and halves them above 20 s. A
timeout on silence was rejected: buffers on the way can hold a whole batch, so a sender sees no progress.

**Cost.** Seven more requests on each lane at the start of a load.

**Test.** `Uploader.FindsASizeOfRequestThatASlowLineCarriesInTime`.
