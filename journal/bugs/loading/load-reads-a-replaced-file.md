# `weir load` sent a replaced file unchecked

**Found by** an independent test of the clients.

**Symptom.** An exporter renamed a longer file into place during a load. Its first bytes were sent, up to the old size, and a time that was cut there was stored in 1975. The exit code was 0.

**Cause.** Each reading opens the path again, since a load may have thousands of files, and trusted the first size.

**Fix.** Each piece's checksum is kept from its first reading. A piece that differs stops the load before it is sent.

**Cost.** Some 50 bytes of memory for each 512 KiB of a file.

**Test.** `TextFile.AFileThatIsReplacedIsNotReadAgain`.
