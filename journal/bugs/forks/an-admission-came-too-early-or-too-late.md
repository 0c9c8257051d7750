# An admission came too early or too late

- **Found by:** An independent test of the office.
- **Showed as:** Three things. After an admission during an outage, the plant's older write arrived and replaced the admitted one, with no conflict. An admission to a halted, silent chain ended its alarm and its resend code. And `retire` passed while spans were left out, so bills went without them.
- **Cause:** The two commands did not look at the rest of the chain's state.
- **Fix:** `admit` names the risk `unheard-writes` until the chain is complete through the runs' last write, and refuses a halted chain. `retire` counts spans that are left out as `lost-end`.
- **Test:** `Admitting.AsksWhileTheFollowedHistoryMayLackEarlierWrites` and `DismissedCopy.*`.
