# Tickets that give a request an age

## The problem

A write that a proxy had held back [undid a later one](write-expiry.md), and a delete hid later writes. A node gets the same bytes at the same time whether a request is old or new, so the request must carry its age.

## Options

None was measured, since a ticket costs one header.

| Option | |
|---|---|
| A deadline by the client's clock | not built. It is wrong whenever that clock is |
| A sequence number for each client | not built. The log would need state for every client, and it would not order a delete against a collector's write |
| A ticket in one node's own clock | not built. It fails behind a load balancer |
| A ticket in log time alone | not enough. Log time stands still while there is no leader, so a ticket would outlive any outage |
| **A ticket in log time, good for one leadership** | built |

The node that takes a request refuses a stale ticket at once, if it can tell. The leader checks again as it appends, by the comparison that already ends a write after 4 s. So no entry and no message changed.

A follower does not issue tickets by its newest entry's time, which on an idle plant is far behind after a restart. It uses the bound on the leader's clock that it keeps for forwarding. An error can only shorten a ticket's life.

## The life

One fixed life would either fail a slow line or make every client wait long after a failure. So the client names it, and 5 s is the default. Weir's commands ask for 5 s plus twice what their last request took.
A slow upload, or a delete that counts for long, is then refused once and succeeds at its second try. If no answer comes, they wait until the ticket has run out.

## What it costs

An election ends all tickets, so a request that waits through one is sent again. Telegraf cannot send tickets, and its requests count in the order in which they arrive.
