# The tests ran out of ports

**Found by** a full run: its last five tests failed with `no free ports`, and passed alone.

**Cause.** `free_hosts` has 95 blocks of ports, and kept each until the run ended. The suite had grown to need more.
One test also asked for ten hosts of a block that has six, and so could meet another test's ports now and then.

**Fix.** A file of tests gives its blocks back when it ends, and a request takes as many blocks as it needs.

**Test.** The full run of `make test`.
