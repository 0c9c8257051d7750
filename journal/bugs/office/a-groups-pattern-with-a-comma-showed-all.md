# A group's pattern with a comma showed every series

**Found by** giving a group `match = "*,bay=7 *"`, as one would a token. Its people read everything, and `weir check` passed it. No release has the setting.

**Cause.** It was a list, and a list that is given as one text is cut at its commas. That left the patterns `*` and `bay=7 *`.

**Fix.** It is one text with a pattern on each line, as in the route that adds a token.

**Test.** `test_groups_give_roles_and_scopes`.
