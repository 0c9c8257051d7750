# A second `--set` silently replaced the first

**Found by** a second independent test of the operator's tools.

**Symptom.** With `--set 'office.retention=meter*=10y' --set office.retention=90d`, only the last counted, and the meters went with the rest.

**Cause.** The last value of a key won.

**Fix.** A list that is set twice on one command line is refused, as it is in a file. A single value may still be overridden.

**Test.** `AListThatIsSetTwiceIsRefused` in `settings_test.cc`.
