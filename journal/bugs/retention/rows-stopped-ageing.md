# Rows stopped ageing

**Found by** reading the manual against the code.

**Symptom.** The rows of a plant that got no writes never expired. Nor did those of a full office, which so never freed any room.

**Cause.** Age goes by the log time of the newest applied span. An idle plant made none, and a full office applied none.

**Fix.** An idle plant closes an empty seal after ten seal intervals, and no sooner than a minute. A replica that has no room goes by the log time in the plant's manifests, for whole files only. It notes
how far they have expired in the retention record, so that its peers hide the same rows.

**Cost.** An idle plant makes a small file every ten minutes.

**Tests.** `Substation.AnIdlePlantsRowsGoOnAgeing`, `Retention.TheRowsOfAFullOfficeGoOnAgeingAndNoneGoesEarly`.
