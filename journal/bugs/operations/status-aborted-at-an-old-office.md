# `weir status` aborted at an office of 0.1.0

**Found by** an independent test of the operator's tools.

**Cause.** It demanded two members of the answer that came with 0.2.0.

**Fix.** They are optional.

**Test.** `test_the_status_of_a_released_site_can_be_shown`.
