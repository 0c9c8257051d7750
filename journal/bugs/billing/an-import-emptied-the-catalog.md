# An import took other rules out of force

- **Found by:** A review of the manual's caveats.
- **Showed as:** A file with one new rule removed every modulus and alias, for past periods too. A mistyped pattern was taken without a word.
- **Cause:** To replace was the default.
- **Fix:** An import that would lose a declaration is refused until it is told to merge or to replace. The command names rules that match no series. It cannot refuse those, since a rule may come before its sensor.
- **Cost:** A script that removes rules needs `--replace`. The command reads the names of all series once.
- **Test:** `test_an_import_removes_nothing_unasked_and_names_rules_that_match_nothing`.
