# On a small link, a diode that polled got nothing but live data

**Found by** random stories for the real sender and receiver. Of about a hundred with a diode that scans every few seconds, on links of 3.8 to 12 times the live data, 21 never healed their one outage.
Nearly all raised `link_too_small`, also at nine times the live data, and one lost file was then enough to halt the chain.

**Cause.** The sender stops once a file is half a second overdue, and puts all that is written meanwhile into its next file. On a small link that file takes a good part of the pause to cross, so it seemed to explain the pause.
The diode then counted as slow, and not as one that polls. Each round lowered the allowance, until no repeat was sent at all. Scans under 2 s escaped, since the large file is then not much larger than the others.

**Fix.** Once the allowance is under twice the live data, the sender goes on through a pause, if several files left at once after the one just before. Its files stay small and even, and the next visit shows the diode for what it is.

A first form went on through any pause that was like the last. A diode that takes one file a second pauses before each, so it got small files without end, and lag grew from 9 to 165 s.

All of 400 further stories then healed, 234 of them with such a diode on 4.7 times or more. A smaller link may be too small with it, since the sender uses only about four fifths of what a poller's visits show.

**Cost.** On such a link, a stall that closely follows another leaves up to three times the first one's length of live files in the outbox.
A diode that takes only a third of the files that `link.files_per_hour` says can now and then pass for one that polls. On up to six times the live data, its lag grew from 6 s to between 10 and 14.

**Tests.** `BadDiode.OneThatTakesAFileASecondOnASmallLinkGetsLargerOnes`, `BadDiode.OneThatPollsEveryFewSecondsOnASmallLinkCarriesRepeatsToo`.
