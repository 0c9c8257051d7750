# A proof for each span

## The problem

A plant signed each diode file, with a hash of each packet. That proves a span only to whoever has all its packets and solves them.
So each replica solved, and a gateway would have had to be trusted or to pass on every packet. Packets are 3 to 5 times the stored bytes.
An office needs something small that proves one whole span, perhaps 30 days later.

## Options

| Option | Verdict |
|---|---|
| Make the chain of hashes cryptographic, and sign only its head | A span beyond a gap has no proof until the gap is filled. Those hashes also name rows and not bytes, so the office would have to decode a span before it could trust it |
| List the digests in the signed manifest | The proof is then the whole head, which grows with the spans in its file |
| Put a Merkle root of the digests in the head | One signature for a file. But each kept span needs its head and a path, about 1 kB |
| **Sign each span's digest by itself** | About 190 bytes, with nothing else needed. It costs the plant one more signature for each span |

The sender works out a span's digest once and remembers it, so the window is not read again for each turn.
A proof goes with enough shards of a span's first stripe that any set which solves it has one.
The packets' labels left the signed head, which now has only their hash. So the head that a gateway passes on is about 0.7 kB, whatever its file's size.

A proof also names the head that its sender had reached. Without that, a gateway could pass a clone's span off as the chain's own: both have the same key.

## A change of key

A gateway may keep spans whose only proof is by the old key. Revoking that key would strand them, and keeping it would let a thief use it.

| Option | Verdict |
|---|---|
| The plant signs old spans again | It cannot know what a gateway holds, and may have evicted them |
| The new key signs an accumulator of all earlier digests | Needs new replicated state at the plant, and a path that changes as the accumulator grows |
| A key for each session, certified by the plant's | Moves the problem to the certificates |
| **The office retires the key at a position** | `retire-key`: the key signs no more heads, and proves only spans up to where the new key was heard |

A retired key that is stolen can still forge spans within a gap below that position. So a suspect key is revoked, and the price of that is a resend.
