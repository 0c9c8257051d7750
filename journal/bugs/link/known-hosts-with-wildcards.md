# SFTP refused a `known_hosts` that OpenSSH takes

**Found by** an independent test of the link.

**Symptom.** The outbox stayed unwritable if the server's entry had a wildcard, or if its name and the URL's differed in case.

**Cause.** libssh2 compares names byte for byte.

**Fix.** Weir picks the host's lines by OpenSSH's rules, and gives libssh2 their keys under the URL's own spelling.

**On the way.** An independent test showed that a wildcard's key of another kind then hid the server's own, and that a line without the port counted beside one with it. The more exact name now counts.
The next one showed that a line passed for a wildcard's if any of its names had one, and that a line with a damaged key hid a sound one. Only the name that matches counts now, and only lines with a key.

**Cost.** A line without the port no longer counts beside one that has it, as in OpenSSH. If the host's own line is stale, a wildcard's right key of another kind is not tried.

**Tests.** `KnownHosts.TheMostExactNameCounts`, `KnownHosts.ALineWithNoKeyOfItsKindHidesNoOther`, `KnownHosts.NamesAreMatchedAsOpenSshDoes`, `KnownHosts.OfHashedNamesOnlyTheServersAreKept`, `test_sftp_takes_a_wildcard_for_a_host_in_upper_case`.
