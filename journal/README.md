# The journal

Each page here records a design decision: the problem, the options that were tried, and the choice. The pages under `bugs/` each record a fault and its cure.
A page says what was true when it was written. [The manual](../README.md) describes Weir as it is now.

## The whole

- [The baseline](baseline.md)
- [Where the time goes: the main job at full size](where-the-time-goes.md)
- [One loop for the logic, a thread for each connection](process-model.md)
- [Tagged records](tagged-records.md)
- [Rolling upgrades](rolling-upgrades.md)
- [Judging a part by the work that it completes](half-dead-parts.md)
- [Running the stages of CI side by side](ci-side-by-side.md)
- [What a change costs to try](compile-time.md)
- [Reading the code against what it relies on](spec-check.md)
- [Using it from the manual](first-use.md)

## The plant

- [The plant node: what goes in the log, and what its snapshot is](plant-node.md)
- [Our own replicated log](replicated-log.md)
- [One encoding of each sealed file](seal-agreement.md)
- [Saving writes beside a dead node](interims.md)
- [A fourth node that keeps only the log](log-node.md)
- [Old samples wait for the link](bulk-pace.md)
- [What a plant does and tells with nobody there](unattended-plants.md)
- [Making a plant's limits hold](plant-limits.md)
- [A write that got no answer expires](write-expiry.md)
- [Fewer rounds, messages and checks at a plant](plant-rounds.md)
- [What a paced plant spends on waking up](plant-wake-ups.md)
- [Ingest per CPU-second: followers check instead of encoding](ingest-cost.md)
- [Faster ingest: vectors, page faults and a Huffman code](ingest-speed.md)

## The link

- [Crossing blind: echoes for lost files, carousels for lost hours](redundancy.md)
- [Carousels that are XORed over each other](overlay.md)
- [The smallest link that can keep the promises](the-smallest-link.md)
- [One code for the window: a sweep and fresh mixes](window-code.md)
- [Riders: short outages on a full link](riders.md)
- [Two sweeps, which end the rush](two-sweeps.md), and [riders that go plain together](riders-in-step.md)
- [A leader on a busy machine](busy-sender.md)
- [Telling a delay from a rate](delay-or-rate.md)
- [One call for a resend](encores.md)
- [The receiving pipeline](receiving-pipeline.md)
- [Refusing plants up to release 0.3](refusing-old-plants.md)
- [Many chains catching up at once](fleet-catch-up.md)
- [What stops a catch-up's last targets](catch-up-costs.md)
- [What each byte across the diode costs](byte-cost.md)
- [A proof for each span](span-proofs.md)
- [The relay, and what its sending side may know](relay.md)
- [Diodes as they really are](real-diodes.md)
- [Pacing by what waits in the outbox](outbox-pacing.md)
- [Files as datagrams](datagrams.md)
- [A sender for each diode](two-diodes.md)
- [SFTP by libssh, with our own requests](sftp.md)
- [Telling a limit on files from a limit on bytes](files-or-bytes.md)
- [Tickets that give a request an age](tickets.md)
- [Passing a stalled upload](stalled-uploads.md)
- [Lag over a one-way link](lag.md)
- [The time left of a catch-up](time-left.md)
- [A time is vouched for only while clocks agree, and goes back only on command](time-goes-back-only-on-command.md)

## The office

- [Witnesses for a dead replica](witnesses.md)
- [The board](board.md), [switching the office to it](board-switch.md), with [tokens and keys](access-on-the-board.md), and [reading at its points](board-points.md)
- [Zones](zones.md)
- [Restarts beside stuck replicas](stuck-replicas.md)
- [Where an office node's peers are](addresses.md)
- [From the diode to the replicas](intake.md)
- [Whole spans to two replicas](door.md)
- [One transfer for everything that moves spans](one-transfer.md)
- [The end of a catch-up](the-end-of-a-catch-up.md)
- [Solving once, in a gateway](gateway.md)
- [What a gateway costs, and what it sends](gateway-costs.md)
- [Office replicas without a leader](office-replicas.md)
- [Moves that go by what they cost](moves-by-weight.md)
- [Which nodes a query must ask, and what a restore may trust](office-quorum.md)
- [A second reading of the replicas](replica-review.md)
- [Copying between replicas](copying.md)
- [Placing replicas where the diodes deliver](placement.md)
- [When a replica has no room, or almost no network](no-room.md)
- [Catching up when the links nearly fill the office's network](full-links.md)
- [What the office spends on a sample](office-cost.md)
- [What keeps a sample from 900 and 550 ns](cost-of-a-sample.md)
- [What a chain costs, with a thousand of them](a-thousand-chains.md)
- [A chain that does nothing should cost nothing](resting-chains.md)

## Forks

- [Where two histories parted](partings.md)
- [Resolving a doubted stretch once, and cheap snapshots](doubted-stretch.md)
- [Two histories are ordered by one rule](two-histories-are-ordered-by-one-rule.md)
- [Keeping every history](keeping-every-history.md)
- [The operator declares the order of two histories](declared-order.md)

## Storage

- [The span codec](span-codec.md)
- [The store](store.md)
- [Compacting once](compaction.md)
- [Settling: each file is made once](settling.md)
- [Samples that are sent again, and many deletes](resent-rows.md)
- [A start that reads one file](manifest.md)
- [Nothing is erased by accident](erasing.md)
- [Retention as a floor in the log](retention-in-the-log.md)
- [The cold tier](cold-tier.md)
- [The cold store, as buckets really behave](real-buckets.md)
- [One wrong clock slows only its own series](wrong-clocks-in-files.md)
- [Long answers and long aggregates](long-answers.md)
- [Retiring series](retired-series.md)
- [Rollups](rollups.md)
- [Bills without reading every sample](calm-meters.md)
- [Rollups that outlast their rows](kept-rollups.md)
- [Where a series first showed](where-a-series-first-showed.md)

## Queries

- [SQL: DuckDB in workers, scans at the replicas](sql.md)
- [The data path of queries](scans.md)
- [Small queries: one series over a range](small-queries.md)
- [Halving what a small query costs the office](small-query-cost.md)
- [Small statements stay in the node](small-statements.md)
- [Reading at the board's points](reading-at-points.md)
- [Windows over each series as a stream](window-streams.md)
- [One exchange with each node](many-sources.md)
- [Crowds: connections without threads, and workers in order](crowds.md)
- [Statements that outgrow their memory](spilling.md)
- [The highest values, trends and loading](gaps-to-the-peers.md)
- [Queries over awkward data](awkward-queries.md)
- [PostgreSQL's protocol in front of DuckDB](postgresql.md)
- [PostgreSQL's port answers as PostgreSQL does, or refuses](postgresql-answers-or-refuses.md)
- [The console's answers and trends](console.md)
- [Marks without a history](marks-without-a-history.md)
- [The change feed](change-feed.md)
- [Scopes and the access log](scopes.md)
- [Signing in with a company account](sign-in.md)
- [Arrow and Parquet](columnar-answers.md)

## Sensors and bills

- [The sensor catalog](sensor-catalog.md)
- [Aliases and amendments](aliases-and-amendments.md)
- [Closing a substation](closing-a-substation.md)
- [A value lasts for its declared hold](declared-hold.md)
- [Totals that are right or withheld, and values that go stale](billing.md)
- [What the stricter billing rules cost](billing-model-of-registers.md)
- [A standstill is vouched for by a declaration](declared-standstills.md)

## Loading

- [A collector that loses nothing](collector.md)
- [Loading files](loading.md)
- [The loader asks, and a layout answers](load-by-layout.md)

## Testing and measuring

- [The simulator](simulator.md)
- [Stories in place of seeds](stories-in-place-of-seeds.md)
- [The history checker](history-checker.md)
- [Made-up load, and proving that a billion samples arrived](generator.md)
- [140 chains through an outage](scale.md)
- [What separate machines showed](separate-machines.md)
- [Measurements of release 0.1](release-0.1-figures.md)
- [Timing release 0.2](release-timing.md)
- [Timing release 0.4](release-0.4-timing.md)
- [The figures of releases 0.4.0 and 0.4.1](release-0.4-figures.md)
- [What the fixes of 0.3.0 cost](cost-of-the-fixes.md)
- [What the simulator found before 0.4.0](release-check-0.4.md)

## Bugs

| Folder | About |
|---|---|
| [backups](bugs/backups) | backups and restores |
| [billing](bugs/billing) | `energy` and its totals |
| [clocks](bugs/clocks) | clocks, lag and `complete_through` |
| [cold](bugs/cold) | the cold store |
| [connectors](bugs/connectors) | `weir collect`, the change feed and the formats of answers |
| [forks](bugs/forks) | forks, rulings and marks |
| [link](bugs/link) | the sender, diodes, repair and exports |
| [loading](bugs/loading) | `weir load` |
| [office](bugs/office) | the office and its replicas |
| [operations](bugs/operations) | status, alarms and `weir check` |
| [plant](bugs/plant) | the plant and its log |
| [postgresql](bugs/postgresql) | PostgreSQL's port |
| [retention](bugs/retention) | retention and deletes |
| [security](bugs/security) | tokens, keys and hostile input |
| [sql](bugs/sql) | other SQL |
| [tests](bugs/tests) | tests, the simulator and the fuzzers |
| [trends](bugs/trends) | `trend`, `latest` and the console |
