# An old mark was answered by a guess

**Found by** a review of the stated limits. A mark of release 0.2.0 or earlier was taken at a plant, whose history then never reached the office. The office answered it with its own rows at that position, which were others.

**Cause.** Such a mark names no history. An office that had seen no fork there took it for one of its own.

**Fix.** Both sites refuse such a mark until `convert_mark` has named its history, on the word of someone who knows where it was taken.

**Cost.** Each such mark must be converted once. Bills already needed that, to pair the mark with a catalog.

**Left.** A mark that is converted at the wrong office still gives that office's rows. Its text is the same at either, so nothing can tell.

**Test.** `test_an_old_mark_holds_at_either_site_only_once_converted`.
