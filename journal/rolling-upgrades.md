# Rolling upgrades

## The problem

Each release had its own peer protocol, so a whole site stopped for an upgrade. Tagged records let a message grow, but nothing said when a node may use what its peers cannot read.

## Options

| Option | Verdict |
|---|---|
| Negotiate on each connection | Says nothing of files and log entries, which outlive the connection. A rollback would meet them |
| Switch by itself once all nodes are upgraded | The last restart would end the way back, before anyone had watched the new release |
| **One level for the site, raised by a command** | One number to test against, and rolling back is a restart until then |

The level is one value for the process, and not a part of `Environment`. Encoders deep in the store will need it, and it only ever rises.

## The test's later release

A whole second build costs about 100 minutes of processor time. Only the log includes its own messages, so a script edits a copy of that module, which is compiled and linked ahead of the original.
Both kinds of site run that log. The product has no code for the test, and the script fails if one of its anchors is gone.
This tries a new field and a new message, but no new file format.

## Asking whether the next node may stop

The node that is asked may still hold the last report of one that has just been stopped. So `weir upgrade wait` must hear yes for longer than a report stays good.
`weir upgrade finish` first had no such wait, and was accepted just after a node was killed.

## Release 0.5.0 stops an office once

A rolling upgrade of the office would have kept the old read path and the door's protocol for one more release, beside their replacements. So offices and gateways got a new protocol name, and stop together.
An office has level 6 in force from its first start, since a way back until `weir upgrade finish` would mean writing every new format in two ways. A plant cannot stop, so it keeps its name and its `finish`.

A plant node of 0.4.0 has that name too. Reporting level 5 makes it exit, but then one new node would stop two old ones, and the plant with them. If the new node exited instead, one old node that returned late would stop two new ones. So the minority exits.
