# A drill copy took over the real office

An independent test of the whole system found it.

**How it showed.** A copy of an office ran on other machines, with the same secrets. A token that was added there worked on the real
nodes, a key that was revoked there stopped the real chain, and a substation that the real office had enrolled meanwhile was forgotten.

**Cause.** The copy took the address of an added node from its directory, and so dialled the real one. That node believed whoever had the
secret and said "office1". Ancestry does not help here, since the copy's directory descends from the real one.

**Fix.** Each process has a random id, which it gives when it connects. An office node asks the address that it has for that name, and
takes messages only from the process that answers there. If the address is unknown or silent it takes only reports, which an empty node
needs to find its office, and which show a firewall that blocks one direction.

So while a real node is down, its copy's reports can make it seem to be up on the nodes that the copy dials. No directory, file or vote gets through.

**Cost.** One more request to each peer after either has started. A node that cannot reach a peer takes nothing but reports from it.

**Test.** `TcpTransport.ACopyOfAPeerIsNotHeard*`.
