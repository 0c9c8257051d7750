# Rows that were never sealed needed no confirmation

**Found by** reading why a test of upgrades had to wait for a seal. A plant that kept everything and had never sealed took a retention at its next start, and nobody was asked.

**Cause.** A chain whose stores all open empty is new, and needs no confirmation. But until its first seal a plant has its samples only in the log, which is replayed after the store has opened.

**Fix.** A plant node whose store opens empty looks into its log, and reports that it has rows if any entry holds samples. Waiting for the replay would have needed a further state in the reports between nodes.

**Test.** `RowsThatWereNeverSealedMakeAShorterRetentionWaitForConfirmation`.
