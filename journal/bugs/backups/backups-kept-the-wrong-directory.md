# A backup kept the wrong directory

An independent test of the operator's tools found three faults with one cause.

**How it showed.** A refused run by another office had already replaced the backup's directory. After a restore from an older copy, no
run saved the directory, so a new substation was copied but never restored. A run that failed after a ruling left a directory whose
break the chain never reached, and the restored chain never showed another sample.

**Cause.** The directory was saved first, if its version was no lower. Versions say nothing across offices or restores. Verifying and
restoring went by the directory alone.

**Fix.** A run first checks that the folder is this office's, that the office has every chain and break that the folder has, and that
the chain has the same history. Only then does it save its directory, whatever the version. A chain's breaks are written one at a time,
each after the era that it ends. A restore takes each chain's breaks from the chain, and restores a chain that the directory lacks.
A chain that must begin again is written beside the old one, which moves only when the new one is whole.

Offices that began under 0.1.0 and have had no command are told apart by their keys. At first that refused an office's own folder once its only key had
changed, as a test of the fix found. A key that the audit trail names now counts too.

Saving the directory last was considered. One chain that keeps failing would then keep every new substation from being restored.

Release 0.2.0 gave an office a new origin at a restore with `--keep`. If the backup had no audit row, the first fix refused it as another office's. Such a backup now counts as the office's own if the office has
all its nodes at the same addresses, one of its keys, and the same history of the chain. A second office that the same plants feed has other addresses.

**Cost.** An office that is rebuilt on new machines, or lacks a chain of the folder, needs a new folder.

**Tests.** `OfficeBackupTest`, and `AsideTest.ABackupThatIsCutShort*`.
