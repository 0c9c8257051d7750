# `weir init --update` made new secrets where it found none

**Found by** a second independent test of the operator's tools.

**Symptom.** With `link.key` missing, every node's folder got a new signing key in place of the only other copies. A mistyped `--dir` made a whole new site.

**Cause.** Whatever was missing was made.

**Fix.** An update refuses a folder without the cluster's secret or a plant's signing key.

**Test.** `test_updating_a_site_makes_no_secret_anew`.
