# SFTP refused a `known_hosts` that OpenSSH takes

**Found by** an independent test of the link.

**Symptom.** The outbox stayed unwritable if the server's entry had a wildcard, or if its name and the URL's differed in case.

**Cause.** libssh2 compares names byte for byte.

**Fix.** Weir picks the host's lines by OpenSSH's rules, and gives libssh2 their keys under the URL's own spelling.

**Tests.** `KnownHosts.NamesAreMatchedAsOpenSshDoes`, `KnownHosts.OfHashedNamesOnlyTheServersAreKept`, `test_sftp_takes_a_wildcard_for_a_host_in_upper_case`.
