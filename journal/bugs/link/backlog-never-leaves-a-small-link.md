# After a stall, the backlog never left a small link

**Found by** an independent test of the link: at three times the live data, 42 MB stayed unsent for good, and the status said that seconds were left.

**Cause.** Each span that was sealed during the backlog was hurried into its carousel, and counted against the bytes that may be in flight. Beside live spans and two echoes there was less room
than those alone need, so no span of the backlog began.

**Fix.** A hurried span no longer keeps another from beginning. On a link without room for three more copies, new spans go in one form only, live or sealed, whichever leaves the backlog more.
A backlog also has a tenth of the allowance if live data has used that up.

**What failed on the way.** Always choosing the sealed form crawled where parity makes it nearly as large as the link. Always choosing the live one overflows the 256 MiB that an office holds beyond a gap.

**Cost.** None on a link of over five times the live data.

**Test.** `SmallLink.TheBacklogOfAStallLeaves`, from 1.5 times the live data.
