# A mark gained rows at an office with other rules

**Found by** a record of two offices, of which only one had a retention rule. The other refused its marks, and the code behind that refusal showed when it would not.
With `pmu*=3s` at one office and `pmu*=1y` at the other, a query as of the first one's mark gave more rows at the second.

**Cause.** A mark said how far some rule had expired rows, but not which rule. A site that had ever had a rule took it for one of its own.
[That was sound](a-mark-showed-rows-that-had-been-hidden.md) while the other site was always a plant, which has no rules.
Under the same rules, a site also showed the rows that were due there, and had not yet expired.

**Fix.** A mark now has a hash of each setting whose rules had taken rows out. A site that has never had one of them refuses all series for those times.
Rows that are due under the setting in force count as missing, as far as the mark says that rules had come.

**Rejected.**

| Option | Why not |
|---|---|
| The patterns themselves in the mark | It would refuse only the series at stake. But marks would grow with each rule and source, and show the patterns to any reader |
| Some bits of the erasure number | Marks of 0.3.0 use them all, and could not be told from new ones |
| A hash of the patterns without their lengths | The mark has one position for all rules. A site would refuse its own marks for a long-lived series, as far as the shortest rule had come |

**Marks of 0.3.0** name no setting, and at first were read as before, since that release had no second office. But they outlive the upgrade, and then had the same fault.
Such a mark now counts as naming rules that no site has had, if its number shows that a rule had expired rows. `convert_mark` at an office writes that office's settings into it, as it now does for a mark of 0.2.0.
The cost is one conversion at the mark's own office, which a bill that needs a declaration asks for anyway.

| Option | Why not |
|---|---|
| Check the number's hash against the site's own rules | It also covers where each length had come, which the mark does not say. With two lengths, nearly any 27 bits could be the site's own |
| Refuse only if no rule of this site has come as far | A short rule for other series hides the difference |
| Record whether the site ever ran 0.3.0 | It needs a new stored fact that outlasts restores, and still misses an office that was rebuilt under 0.3.0 |

**Tests.** `src/query/marks_test.cc`, `tests/test_marks_at_two_offices.py`, `tests/test_old_marks.py`.
