# A sender for each diode

A plant with one diode stops with it. With two, of any kinds and rates, losing either should cost under a second, either should heal an outage alone, and a dead one must show.

| Design | Verdict |
|---|---|
| Write the same files to both | The slower diode sets the rate, or loses most files. One stalled outbox holds up both |
| Share one schedule's packets between them | The plant cannot know that one is dead, so half of the repeats would be lost for good |
| A whole sender for each | Chosen. It costs the coding twice, and leaves the sender designed for one path |

Only the last was built. The senders share a session and count their files apart. With a session each, the office would have taken every second file for a new leader's, and begun its lag's baseline anew.
With one, it takes whichever file first brings a later moment, so there is no switch-over and no timeout.

Three things did not follow from the single sender:

- A stalled outbox keeps its backlog for ever, which would fill the disk for data that the office has. Once its twin has finished repeating the start of that backlog, it takes over the twin's cursors.
- A leader that cannot write one outbox asks to hand over. If no node can write it, the lead would circle, so it goes only to a node that can write more.
- A slow spare would raise `catch_up_stretched` for good, and its `link_too_small` would make the office halt on gaps that the other diode was filling. Each now needs all diodes to agree.

A first guess for the office's alarm was the time since a diode was last heard. After an outage of both, that blames whichever returns a moment later. It counts only time in which another diode was heard.
