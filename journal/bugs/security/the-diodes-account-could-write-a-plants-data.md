# The diode's account could write a plant's data

**Found by:** An independent test of the package.

**Symptom:** The manual's line for an outbox in memory gave it the group `weir`, so the diode's account had to join that group. It could then write the log, the store and the file of revocations.

**Cause:** The service's umask lets the group write, for the outbox's sake, and the node's own folders were open to the group.

**Fix:** The package closes `/etc/weir` and `/var/lib/weir` to the group, also at an upgrade. The line now uses the diode's own group, as the installation page does.

**Test:** `test_the_deb_has_the_program_its_services_and_its_licences`.
