# A plant's answers went back with its clocks

**Found by** an independent check of a record.

**Symptom.** Two or three of a plant's clocks stepped back ten minutes. At that plant, `complete_through` fell as far, `values_at` gave NULL where it had given a value, a trend lost its coverage, and `latest` showed an earlier state. The office was right.

**Cause.** A plant followed most of its clocks back, to undo clocks that had all been fast.

**Fix.** It cannot tell the two apart, so it no longer guesses. The log has [the last time that a query was given](../trends/slow-plant-clock-hides-latest.md#a-slow-one-of-two). While the clocks are over two seconds behind that, `complete_through` is NULL,
and what depends on the time in between gets 503 with the cause, as after a ruling at the office.

**Rejected.** Letting the time stand still. If the clocks had been fast, as after a start with the hardware clock in local time, that would call hours delivered that have yet to come, and bill them.

**Left.** `latest` still goes by the clocks. Take a sample that is now ten minutes ahead, and a later write with the present time. If the clocks were right before, and the devices' still are, the first is the newest. If all were fast, the second is.
The plant stores the same bytes in both runs. Refusing would stop `latest` for hours after an ordinary correction. A step of over 26 hours is taken for a correction, or one leap of a time server would withhold the time for years.

**Cost.** If a plant was queried while most of its clocks were fast, its own `complete_through` is NULL after they are set right, for as long as they were ahead. Its trends that reach past the present get 503 until then. A plant of one node now notes the time too.

**Tests.** `CompleteThrough.IsWithheld*`, `IsNotWithheld*` and `test_a_whole_plant_that_steps_back_refuses_what_it_has_taken_back`. `test_a_whole_plant_that_steps_back_gives_no_other_answer` is expected to fail.
