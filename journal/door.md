# Whole spans to two replicas

## The problem

The node that took a diode's files forwarded their packets, and each of three replicas solved them. So a backlog was solved three times, and each replica wrote packets,
shards and then the span. A slow replica needed queues in memory, a spill to disk, and solved shards from its peers, or it lost a turn of the carousel.
All that assumed a fast network between the diode and the replicas.

## Options

| Option | Verdict |
|---|---|
| The gateway sends each span to each replica | Three times the bytes over the WAN, and the gateway must know the placement |
| A door keeps what it has taken until the replicas have it | A second queue on disk, which dies with its node. The gateway has the span already |
| A door answers when one replica has the span | A gateway could drop its copy while one disk holds the only other |
| A door answers when all three have it | A dead or slow replica stops the chain |
| **A door keeps nothing, and answers when two have synced it** | What waits, waits on the gateway's disk. Any node can be the door |

A gateway could remember what it has delivered. But an office can be restored from a backup, so the gateway asks, and the office's answer is the only record.

## What went wrong on the way

| Guess | What happened |
|---|---|
| A position names a span | Not while a second history is heard. The stock then covers nothing, and the gateway asks by hash |
| A span arrives with its head | It may have waited for weeks, and that head may never come. Its proof now says which history sent it |
| A replica that has accepted a live span has it | Beyond a gap the store holds it only in memory. It goes to the pool before the door says `has` |
| So what a replica holds beyond a gap is safe | Not a live span that came with its head, which is never put. The store may drop it, so the gateway keeps it for two minutes |
| A file can be handed to another node whole | Behind a slow port that queued up for seconds, and the node lost its quorum. It now goes in parts, with 1 MiB under way |
| A hard link is as good as a copy | After a failed sync, the file's pages may look clean and not be on the disk. A second try copies |

The forwarder, the queues for each replica, and each replica's solver and spool are gone. [The door](../docs/internals/door.md) describes what is there now.
