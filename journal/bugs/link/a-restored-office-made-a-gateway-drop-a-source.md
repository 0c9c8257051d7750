# A restored office made a gateway drop a newer source

**Found by:** An independent test of the operator's tools.

**Symptom:** A source was enrolled after the last backup, and the office was restored. The gateway dropped that plant's files until it was enrolled again, and the chain then halted.

**Cause:** A gateway took over its office's list of keys whole.

**Fix:** No command removes a source, so the gateway keeps the keys of one that vanishes, and treats the office as away for that chain. It raises `files_not_enrolled`.

**Cost:** To end that without enrolling the source, an operator removes the gateway's file of keys.

**Test:** `GatewayOfARestoredOffice.KeepsTheFilesOfAForgottenSource`.
