# Solving once, in a gateway

## The problem

In release 0.3 every repeat travelled into the office, and three replicas each solved the wanted ones. Behind a WAN of 50 Mbit/s, Weir took 39 of them for 3 of data.
An office that was down beyond its budget needed a resend from every plant. Bytes could wait in ten places on the way in.

## What we chose

One engine solves a chain once, and keeps whole spans with [their proofs](span-proofs.md). It runs as a node of its own, and inside each office node. The forwarder, its queue and the replicas' solvers went in the same commit (4014ef2c).
None of the alternatives in this table was built. They were weighed on paper.

| Question | Choice | Instead of | Why |
|---|---|---|---|
| What has an office got? | Ask it all the time | a cursor for each office | A restored office would be behind its cursor, and two gateways would each need the other's |
| Which history is a span of? | Nobody asks: spans are named by their hashes | a solver for each epoch | One solver then serves all rivals, and only the office judges |
| Where do keys come from? | From the offices, kept on the disk | enrolment at each gateway | A change of key would need a visit to every substation |
| How does it reach an office? | Plain HTTPS requests on a pool of connections | an upgraded two-way stream | The token is checked on each request, and the two ends need not be of one release |
| Are live spans written? | Only if unconfirmed after 2 s | always | A current gateway then writes only sealed spans |
| Plants that sign no spans | Their signed packets are passed on | trusting the gateway | A gateway must not be able to forge |

We had meant that no coded packet should cross between office nodes any more. But a balancer that deals a chain's files to six nodes leaves each a sixth of every stripe.
So one node claims the chain, and the others hand it their useful packets. That has no queue and no disk: what cannot be handed over is solved where it is.
At first it then stayed there, and the simulator found catch-ups that lay half on one node and half on another. Now a node sends its unfinished bytes, waiting mixes and proofs to the one that claims the chain.

## The cost of the solver's death

[Intake](intake.md) rejected a single solver, since its unsolved packets die with it. In virtual time, with three office nodes, a blind outage of 20 s and a budget of 4 s, three seeds gave the same times:

| The solving node loses power | Two replicas are current after |
|---|---|
| never | 2.0 s |
| 1 s into the catch-up | 3.8 s |
| 2 s in, as the catch-up ends | 2.7 s |

At this size the time to notice the death, about 1 s, cannot be told from the packets that were lost. The limit of the older test still holds: a node lost after 1 s, and all replicas whole within 6 s.
With two gateways that both get all files, losing either in mid catch-up keeps the budget.

On real processes: 8 blind hours of one chain into six nodes, at a 25th of both rate and link, with `bench/outage.py --lose-node` and `--lose-gateway`. The bound is 81 s. One run each, on a busy machine, with all rows equal.

| Lost for good | Release 0.3, `budget.catch_up=120s` | One solver, `fastest` |
|---|---|---|
| nothing | 118 s | 95 s |
| the node that takes the files, and its replica, after 18 s | 119 s | 117 s |
| the same after 64 s | 116 s | 138 s |
| the gateway after 18 s; the diode turns to an empty one | | 103 s |

So three solvers made a death free, and one loses what is not yet a whole span. It is as quick after an early death, and slower after a late one.

## Wrong guesses

- **The WAN's window.** We let as much be under way as had been sent and answered within one round trip and a bit. Of that time only the bit has answers yet, so on a long WAN the window
  shrank to its floor. At 2 MB/s and 200 ms it carried 0.90 MB/s. We first blamed the limit of six spans under way; a limit in bytes gave 0.98. Remembering two round trips gave over 1.8.
- **Checking a cached span only when an office complains.** That saves a hash, and is enough while the office is up. But a power cut tore a proof while the office was down, and it was found
  only after the plant had stopped repeating the span. Now what an earlier process wrote is checked when its first repeat comes.
- **Time-outs for a node that hangs.** The gateway turned to another node after 3 s, but its one question for the chain waited 30 s. Leaving a node now fails all calls to it.
