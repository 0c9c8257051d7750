# HTTP, the scan protocol and the loader had no fuzz target

Known from the list of what was not tested. The PostgreSQL rewriter and a scan's pages had one, but not the requests that a replica takes, nor a connection's messages.

**Fix.** `src/fuzz` has four more: `scan_request`, against a real scan service; `http_connection`; `postgresql_connection`; and `loaded_file`, which also checks that a file which passes the survey converts to its end.

**Result.** Each ran for 20 minutes under ASan and UBSan, with no crash, hang or failed check. That was over two million inputs each, but only 44,000 for `loaded_file`.

LeakSanitizer reported the buffers of a scan's thread as lost, both when libFuzzer asked between inputs and at the exit while the service still ran. The process did not grow. So the service is now ended before the
exit, and `tools/fuzz` looks for leaks only then.
