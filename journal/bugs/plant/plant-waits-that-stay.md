# Three ways for a plant to wait

All three were found by reading the manual and the journal.

## Two nodes wait for the third

A node restarts while a peer is down. In one run its disk is current. In another it was restored, and has lost a write that only it and the dead peer had.
The two running nodes hold the same bytes in both runs. Going on is right in the first and loses a saved write in the second, so they must wait.
A voted-out node is the same case: the pair may have saved writes that the dead one alone now holds. The manual now names both waits in one place.
`test_plant_operations.py` shows the wait and the override.

## A flood holds up every writer

A flood with current timestamps looks like live data. What was acknowledged must stay until the link has carried it, so a disk that is full of it can take nothing more.
The plant now goes on sending and answering meanwhile, and takes writes again by itself. Sparing the other writers would need a quota for each, which is a feature, and not done.
`FullDisk.KnownBugAFloodHoldsUpEveryWriterUntilItsFilesMayGo` shows it.

## The loop writes to a peer

The loop writes a small message itself if `poll` says that it fits. That never blocked in 130,000 messages to a peer that did not read. A kernel that is out of TCP memory
could still have held it for the socket's 2 s. That limit is the whole machine's, so it was not tried, and there is no test. The loop's write now gives up after 10 ms,
which costs that connection and its message. Every protocol between nodes repeats what is lost.
