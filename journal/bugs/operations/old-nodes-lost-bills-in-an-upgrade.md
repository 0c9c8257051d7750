# Nodes of 0.4.0 lost their bills during an upgrade

**Found by** an independent test of the upgrade. With one alias to another source, a node of 0.4.0 answered 503 to every bill and trend of a chain whose replicas had been upgraded.

**Cause.** A field of `SourceLocation` had been removed, and a flag took its number. The old position did not fit the flag, so the whole request was malformed.

**Fix.** The number is retired. All structs and variants were compared with those of 0.4.0, and no other that is stored or sent has a field in another's place.

**Test.** `test_each_release_bills_through_the_other_beside_an_alias_of_another_source`.
