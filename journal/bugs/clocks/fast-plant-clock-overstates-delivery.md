# A fast clock at a plant gave a wrong bill

**Found by** an independent test of the plant.

**Symptom.** The leader's clock was an hour fast when the link failed. `complete_through` lay in the office's future, so `energy_total` billed a
period that had not arrived, and `values_at` gave a stale state.

**Cause.** `complete_through` was the leader's wall clock, unchecked.

**Fix.** One clock is now [outvoted](../trends/slow-plant-clock-hides-latest.md). For a whole plant that is fast, or an older release, the office also caps
the time: a moment was before the last file arrived, by at least the log time between the two (`office/lag/complete_through.h`).

A cap at the office's present time alone failed the test after a restart: it wears off during an outage. So a replica that has no file to
check by takes the time from its peers. Only if none of them has one, as after a whole restore, does the history's own time count.

**Left.** With a fast plant, the time can be late by the diode's delay, which the office cannot tell from the clock's error. A restored office takes
[the time that its backup holds](complete-through-goes-back.md).

**Tests.** `clocks_test.cc`, and `test_a_whole_plant_that_is_fast_vouches_for_no_instant_of_an_outage`.
