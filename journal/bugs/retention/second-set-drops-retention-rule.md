# A second `--set` silently replaced the first

**Found by** a second independent test of the operator's tools.

**Symptom.** With `--set 'office.retention=meter*=10y' --set office.retention=90d`, only the last counted, and the meters went with the rest.

**Cause.** The last value of a key won.

**Fix.** `weir init` refuses a retention that is set twice. Refusing every repeated list on every command line was tried first, and broke scripts that
override one on purpose. At a node's start, a retention that shortens waits for its confirmation anyway.

**Test.** `test_init_refuses_a_retention_that_is_set_twice`.
