# A drill copy took over the real office

An independent test of the whole system found it.

**How it showed.** A copy of an office ran on other machines, with the same secrets. A token that was added there worked on the real
nodes, a key that was revoked there stopped the real chain, and a substation that the real office had enrolled meanwhile was forgotten.

**Cause.** The copy took the address of an added node from its directory, and so dialled the real one. That node believed whoever had the
secret and said "office1". Ancestry does not help here, since the copy's directory descends from the real one.

**Fix.** Each process has a random id, which it gives when it connects. An office node asks the address that it has for that name, and
takes messages only from the process that answers there. If the address is unknown or silent it takes only reports, which an empty node
needs to find its office, and which show a firewall that blocks one direction.

At first such reports counted, so a copy could make a real node that was down seem up. Those in the name of a node whose address is silent now only guide an empty node, and raise
`office_node_unreachable`.

**Cost.** One more request to each peer after either has started. A node that cannot reach a peer counts it as down, even if its reports come.

**Test.** `TcpTransport.ACopyOfAPeerIsNotHeard*`, `test_a_running_copy_makes_no_node_that_is_down_seem_up`.
