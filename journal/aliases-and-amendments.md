# Aliases and amendments

Renaming a bay in mid-month made both of its bills NULL, and a missing reading could be supplied only at the plant. Only the chosen designs were built.

| Question | Options | Choice |
|---|---|---|
| Where are two series joined? | Add up two partial answers in the worker; or join the rows beneath the billing rules | The rows. The rules judge a reading by the weeks around it, so the step across the rename needs both sides. The tests demand the same answers as a twin that kept its name |
| And across sources? | Move billing into the worker; or let the replica read the other source as a worker would | The replica reads it. The worker pins both, so marks and scopes hold, and other series cost nothing more |
| When does the new name take over? | At its first sample; never, with all samples of both; or at a declared time | Both, unless a time is declared. The first sample is a guess, which one stray timestamp of 1970 would spoil |
| The former name's row | A total, which a sum would count twice; no row, which hides a meter from a query by the old name; or NULL with a reason | NULL, with the flag `renamed` |
| Where are amendments kept? | A chain of their own at the office; a second history in the directory; or rows of the catalog | Rows of the catalog. Marks, backups and the confirmed read already cover its version. The price is that each amendment rebuilds the catalog |

The first draft looked amendments up by the present name alone. A later alias would then have undone a settled bill without a word, so they follow the former names too.
