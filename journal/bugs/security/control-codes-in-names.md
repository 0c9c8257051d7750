# A writer's text reached the operator's terminal as control codes

**Found by** an independent test of access.

**Symptom.** `weir status` printed the ESC and CR in a measurement's name as they were, so a writer could hide alarms.

**Cause.** Names were printed raw. So were the examples of `weir delete` and `weir retention`.

**Fix.** All three, and the alarm itself, spell control characters out.

**Test.** `test_a_name_reaches_the_operators_terminal_as_text`.
