# A slow diode whose scan opens files lost some of them

**Found by** an independent test of the link, with `link.remove_after` on the plant's own volume. The diode's scan opened each new file, and it read them later. An open [counts as a read](outbox-files-removed-unread.md)
until the diode is known to truly read. Three things went wrong around that moment. The figures are from the tests below, which remove files after 5 s.

| The diode | Removed unread | Cause | Fix |
|---|---|---|---|
| reads one file in six from the start | 38 | The files that were opened before its ninth read stayed counted as read | Such a file waits again once opens stop counting |
| starts with its line down, and then reads slowly | 319 | It had to read on one more occasion for each fifty files that it had only opened | Nine occasions without a pause are enough |
| starts with its line down, reads, and stops again | 720 | It had to read most files since the node's start | Those files no longer count once over twice the outbox, and a hundred more, have gone in a row that were all read |

One copy of the outbox reads only what it holds, which is too little for the last rule. A tool that mirrors it for a while does meet that rule, and [stalled a diode that maps its files](a-mirror-stalled-a-diode-that-maps.md).

A file that waits again is never removed sooner than before, and stays for up to 30 s after its true read. A whole `link.remove_after` anew would let one person's copy keep a full outbox full for that long.

**Beyond a fix.** While the line is down from the node's very first start, a scan looks just like a diode that maps its files. Those files go by age, as the README says.

**Cost.** Beside a diode that maps its files and leaves no access time, a person who keeps reading the outbox now pauses the link until 4 s after the last read, however long the node has run. If that has met the last rule, the pause lasts until an operator acts.

**Tests.** `ScanningDiode.*`.
