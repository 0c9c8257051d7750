# An upgrade added a fast plant's power cut to its time

- **Found by:** An independent test of [an earlier fix](a-power-cut-made-a-fast-plants-time-too-late.md).
- **Showed as:** A plant with fast clocks had been off for 30 s in an outage that halted its chain. When the office was upgraded from 0.4.0, `complete_through` passed 30 s of writes that it lacked.
- **Cause:** That fix needs to know when the last file's sender was elected, which 0.4.0 did not save. So the first start dated the store's last boundary by that file alone.
- **Fix:** A saved record without that knowledge dates its own position, by the time that it holds.
- **On the way:** The first draft looked for the field's initial value, but a missing field is read as zero. And the script that found the bug restarted the nodes as 0.4.0 again, which has this bug at any restart. It was run again with a real upgrade.
- **Cost:** None.
- **Test:** `FastPlant.NorDoesAnUpgradeFromAReleaseThatSavedNoReckoning`.
