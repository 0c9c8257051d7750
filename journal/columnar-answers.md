# Arrow and Parquet from a node

pandas got 0.7M rows a second. Debian has no Arrow library, so Weir writes the stream itself, with FlatBuffers.

DuckDB's Parquet writer served `weir query` until 111ca77c. It needs a file and up to a gigabyte, and a worker may touch no file. So a small writer replaced it.
Both exported the same 3.6M rows of `samples`, in turn, on a busy machine:

| Writer | Seconds | The client's CPU seconds | MB |
|---|---|---|---|
| DuckDB's, in release 0.3.0 | 2.96, 2.78, 1.62 | 2.8 to 2.9 | 15.7 |
| Weir's | 1.91, 1.53, 1.28 | 1.1 | 16.5 |

Arrow's readers take a stream that ends between two messages for a whole one. So each message's last byte is held back until the next begins.

Names cost most. Into `curl`, on that busy machine, Arrow gave 15 to 18M rows a second for a time and a value, 6 to 7M with the key and field, and 2.5 to 3.4M with all columns.
A profile showed the worker copying each name three times. One of those copies has gone since; the gain is not measured. Dictionaries would save more, but change the columns' types for the reader, and were not tried.
