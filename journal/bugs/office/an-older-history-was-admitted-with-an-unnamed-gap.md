# An older history was admitted with a gap that no risk named

**Found by** letting the late files of an old plant come, without those of an outage that it had had. `new-lineage --order before` admitted them, and nothing said that saved samples were missing. No release has the option.

**Cause.** That ruling is a dismissal and an admission, and neither knows of gaps. The replicas reported only those of the chain's own history.

**Fix.** They also report the gaps in the other history, and the ruling names `old-gap` for them.

**Test.** `test_admitting_an_older_history_names_its_gap`, which was expected to fail.
