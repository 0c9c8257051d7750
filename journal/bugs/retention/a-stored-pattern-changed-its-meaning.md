# A stored pattern changed its meaning at an upgrade

**Found by** an independent test of the operator's tools. Under 0.4.0, `[ÅÄ]*=8s` also erased `Örebro`. That led to three wrong answers:

- After the upgrade, an old mark gave none of those rows and no refusal, and `trend` ignored their kept rollups.
- During it, the old replicas erased the series and the new one kept it, so answers depended on the replica.
- After going back, 0.4.0 erased a correction and left the value that it had replaced.

**Cause.** [The last fix](an-upgrade-changed-what-a-rule-kept.md) let a series keep whatever either meaning keeps. But the same test also tells readers what has been erased, and a thinned file's name did not say which meaning had thinned it.

**Fix.** A stored pattern has one meaning for good. As 0.4.0 stored it, it matches as it did there. From level 5, a node adds a line to each pattern whose meaning may differ, which makes it count only characters. That is another setting, with its own floors and file names, and it waits to be confirmed as any rewritten pattern does.

**Weighed.** Taking the shorter meaning for readers would mend only the first answer. Adding the line to every pattern would make each office with rules confirm them again, and refuse marks between two offices meanwhile.

**On the way.** An independent test found that a new office with the same retention then refused an upgraded one's marks for every series, since it had never had the old meaning. It now knows both, and refuses only the series that the old one erased sooner (`FormerMeaning.*`).

**Cost.** An office with such a pattern raises `retention_unconfirmed` after `weir upgrade finish`, and expires nothing until that is confirmed. Before the finish it erases what 0.4.0 did.

**Still open.** Release 0.4.0 matched a name only up to a NUL, under any pattern. Such a series keeps whatever either way keeps, so the three answers remain possible for it at an upgraded office. `RetentionSetting.KnownBugWhatRelease040ErasedOfSuchASeriesIsForgotten` is expected to fail.

**Test.** `test_a_pattern_keeps_its_old_meaning_until_the_new_one_is_confirmed`, and `RetentionSetting.AfterTheUpgradeItCountsOnlyCharactersAndThatMustBeConfirmed`.
