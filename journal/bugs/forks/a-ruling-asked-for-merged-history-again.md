# A ruling asked for merged history again

- **Found by:** An independent test of the operator's tools.
- **Showed as:** A plant was restored, and `new-lineage` came within seconds. The chain halted with a resend code for rows from long before the backup, which the office had.
- **Cause:** A new lineage begins at the last seal that both histories share. The office looked for it among the ends of its own files, and a merged file of up to 512 seals does not say where those end. The plant no longer repeated that file's start.
- **Fix:** A plant merges no seals, so its landmarks and the seals that it lists are such ends. The latest that is shared counts.
- **Cost:** None.
- **Test:** `Fork.ANewLineageBeginsAtTheLastSharedSeal*`.
