# `weir import` called sound files truncated at an older office

**Found by** an independent test of the operator's tools.

**Symptom.** Against an office of 0.1.0 or 0.2.0, the command failed with "truncated: some packets are damaged", though the gap had closed.

**Cause.** It [asks whether a file is stored](import-succeeds-and-leaves-the-gap.md) by uploading its head alone, which such an office takes for a truncated file.

**Fix.** On that answer it stops asking, says that the office cannot tell, and succeeds as those releases did.

**Cost.** The old office counts one truncated file for each import.

**Test.** `test_an_import_at_an_office_of_an_earlier_release_succeeds`.
