"""What `--also` adds to a run."""

from functools import partial

from checker import catch_ups, cold, disasters, expiry, followers
from checker.backups import Backups
from checker.faults import FOLDER_FAULTS, SCRUB_PERIOD_S, ClusterStorm, LinkStorm, Storm
from checker.history import Recorder
from checker.operators import Desk, OfficeOperator, PlantOperator
from checker.pools import PoolStorm
from checker.run import Plan, Script
from checker.tokens import SCOPE, Tokens
from harness import Cluster

ENROL_WITHIN_S = 3  # any later, and a slow carousel must bring the start of its history
BLIND_MAX_S = 30
CRAMPED_SPOOL = "48MB"  # two minutes of a substation
ANYWHERE = {
    "catch-ups": "all links lose everything at once, again and again, within the budget",
    "tokens": "tokens are given and revoked, and their holders go on asking each node",
    "scopes": "the same at the office with tokens that may see only some series of s01",
    "feed": "weir follow keeps a copy of each substation, and is killed now and then",
    "moves": "office nodes are drained and added back; by `record` also added and replaced",
    "outage": "s01's link outlasts the budget, which must be small; codes are passed on",
    "postgresql": "each office node is also read over PostgreSQL's protocol",
}
ON_ONE_MACHINE = {
    "enrol": "one more substation, which the office is told of in the storm",
    "keys": "signing keys are rotated",
    "replace": "plant nodes are destroyed, and replaced at other addresses",
    "restore": "in the end s01 is restored from a backup, and gets a new lineage",
    "backups": "the office is backed up again and again, and in the end each is restored and read",
    "disks": "a node's disk hangs, or fails each sync, write or read",
    "rot": "bits flip in stored files",
    "pool-rot": "bits flip in the replicas' pools, which have files during a gap or a fork",
    "folders": "the diode takes files from a folder, and puts them in one",
    "gateways": "each diode delivers to a gateway, which is killed, emptied, reverted and cut off",
    "liars": "those gateways also alter, splice and replay what they tell the office",
    "second-office": "those gateways also feed an office of three, which has a storm of its own",
    "two-diodes": "each plant has a second diode, with faults of its own",
    "udp": "each plant's first diode passes datagrams",
    "one-landing": "each diode delivers to one office node, and knows no other",
    "retention": "all nodes of a site get a retention of 1 s, which nobody confirms",
    "expiry": "weir follow reads a series that the office keeps for 10 s",
    "slow-ports": "some office nodes have a slow network, in turns, throughout the storm",
    "cold": "files go to a cold store after 2 s, which is down now and then",
    "cramped": "office.spool_max is far too small for a catch-up",
}


def settings_for(also: list[str]) -> list[str]:
    sides = ("plant", "office") if {"rot", "pool-rot"} & set(also) else ()
    settings = [f"{side}.scrub_period={SCRUB_PERIOD_S}s" for side in sides]
    settings += [expiry.SETTING] * ("expiry" in also)
    return settings + [f"office.spool_max={CRAMPED_SPOOL}"] * ("cramped" in also)


def write_script(
    cluster: Cluster, storms: dict[str, Storm], also: list[str], plan: Plan, record: Recorder
) -> Script:
    """`storms` has those of spared parts too, but none for machines that are out of reach."""
    script = Script(list(storms.values()))
    office = Desk("office", cluster.office, record, plan.patience_s)
    desks = [Desk(p.name, p.nodes, record, plan.patience_s) for p in cluster.substations]
    first = cluster.substations[0]

    operator = OfficeOperator(office, storms.get("office"), plan.chance("operator"))
    script.in_storm.append(operator.run)
    if "moves" in also:
        operator.allow_moves()
    if "enrol" in also:
        script.unenrolled = cluster.substations[-1]
        script.in_storm.append(partial(operator.enrol, script.unenrolled, ENROL_WITHIN_S))
    if storms.get("office") and {"enrol", "keys", "restore", "tokens", "scopes"} & set(also):
        storms["office"].directory_changes = True
    for desk in desks if {"keys", "replace"} & set(also) else []:
        local = PlantOperator(desk, office, storms[desk.where], plan.chance(f"{desk.where} staff"))
        local.chores += [local.rotate_key] * ("keys" in also) + [local.replace] * (
            "replace" in also
        )
        script.in_storm.append(local.run)

    if "catch-ups" in also:
        script.blind = [p for p in cluster.substations if storms[f"{p.name} link"].blows]
        links = [s for s in storms.values() if isinstance(s, LinkStorm) and s.plant in script.blind]
        blind = partial(catch_ups.blind_all_links, links, office, BLIND_MAX_S, plan.chance("blind"))
        script.in_storm.append(blind)
    if "slow-ports" in also and storms["office"].machines.isolated:
        ports = catch_ups.PortStorm(storms["office"].machines, plan.chance("ports"))
        script.in_storm.append(ports.run)
    if "cold" in also:
        office.insist("", ["cold", "confirm", "--redundant"], plan.chance("confirmation"))
        script.in_storm.append(partial(cold.interrupt, cluster.folder, plan.chance("cold")))
    if "pool-rot" in also:
        script.storms.append(PoolStorm(storms["office"], plan.chance("pools")))
    if "cramped" in also:
        with storms["office"].own_turn(record) as what:
            what.append("cramped")
    for desk in [office, *desks] if "tokens" in also else []:
        tokens = Tokens(desk)
        script.in_storm.append(partial(tokens.give_and_revoke, chance=plan.chance(desk.where * 2)))
        script.clients += [partial(tokens.hold, node) for node in desk.nodes]
    if "scopes" in also:
        scoped = Tokens(office, SCOPE)
        script.in_storm.append(partial(scoped.give_and_revoke, chance=plan.chance("scopes")))
        script.clients += [partial(scoped.hold, node) for node in office.nodes]
    if "feed" in also:
        script.clients += [partial(followers.follow, office.nodes, p) for p in cluster.substations]
    for plant in cluster.substations if "expiry" in also else []:
        fleeting = expiry.Fleeting(office.nodes, plant)
        script.clients += [fleeting.write, fleeting.follow]
    if "outage" in also:
        script.in_storm.append(partial(disasters.outlast_budget, storms["s01 link"], office))
        for desk in desks:
            disk = cluster.folder / f"{desk.where}-export"
            script.clients.append(partial(disasters.pass_codes_on, office, desk, disk))
    if "restore" in also:
        script.in_storm.append(partial(disasters.back_up_plant, storms["s01"], plan.seconds))
        script.restore = partial(disasters.restore_plant, first, storms["s01"])
        script.rule = partial(disasters.follow_new_lineage, "s01", office, plan.chance("ruling"))
    if "backups" in also:
        backups, chance = Backups(cluster, office, storms["office"]), plan.chance("backups")
        script.clients.append(backups.take)
        script.read_backups = partial(backups.read_each, chance=chance)
    if "postgresql" in also:
        from checker import postgresql  # the only part that needs more than the standard library

        for plant in cluster.substations:
            script.clients += [partial(postgresql.read, node, plant) for node in cluster.office]
    for storm in storms.values():
        if isinstance(storm, ClusterStorm) and "rot" in also:
            storm.further_kinds += ["rot", "rot", "damage", "damage"]
        if isinstance(storm, ClusterStorm) and "retention" in also:
            storm.further_kinds += ["mistype_all"] * 2
        if isinstance(storm, ClusterStorm) and "disks" in also:
            storm.further_kinds += ["bad_disk"] * 4
        if isinstance(storm, LinkStorm) and "folders" in also:
            storm.faults += FOLDER_FAULTS
    return script
