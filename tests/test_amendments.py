"""Readings that are recorded at the office, and copying them to another."""

import concurrent.futures

import pytest
from test_aliases import PERIOD, answers, on_day, readings, write
from test_sensors import declare, listed

from harness import wait_until, weir
from harness.examples import Examples


def amend(node, key, *options, check=True):
    return weir("amend", "s01", key, "wh", *options, "--reason", "Läst", *node.target, check=check)


def bill(node, key, mark=None):
    table = f"energy_total({PERIOD}, as_of := '{mark}')" if mark else f"energy_total({PERIOD})"
    return node.post(
        "/sql", f"SELECT total, flags FROM {table} WHERE key = '{key}' AND field = 'wh'"
    )


def total(node, key, mark=None):
    return bill(node, key, mark).ok().json()["rows"][0]


def mark_at(node):
    return node.sql("SELECT mark()")["rows"][0][0]


def test_an_amendment_settles_a_bill_and_changes_no_sample(shared_cluster):
    site, node = shared_cluster, shared_cluster.office[0]
    write(site, 0, readings("m", 0, 8))
    samples, trend = site.rows("FROM samples"), answers(site, "m")[2]
    stages = [(mark_at(node), [None, "gap"])]
    amend(node, "m", "--at", on_day(9), "--value", "86000.5", "--estimated")
    stages.append((mark_at(node), [76396.5, "amended,estimated"]))
    assert "amendment 2" in amend(site.office[4], "m", "--at", on_day(9), "--value", 86404).stdout
    declare(node, "pattern,unit\n*,Wh\n")
    stages.append((mark_at(node), [76800, "amended"]))
    weir("withdraw", 2, "--reason", "Wrong meter", *node.target)
    stages.append((None, stages[1][1]))

    for mark, expected in stages:
        assert [total(each, "m", mark) for each in site.office] == [expected] * len(site.office)
    assert (site.rows("FROM samples"), answers(site, "m")[2]) == (samples, trend)
    [[actor]] = site.rows("SELECT DISTINCT actor FROM audit WHERE action = 'amend'")
    assert Examples("billing.md").rows(node, "What was amended") == [
        [1, "s01", "m", "estimated", 86000.5, actor, "Läst", None],
        [2, "s01", "m", "manual", 86404, actor, "Läst", "Wrong meter"],
    ]
    write(site, 0, readings("later", 10, 11))
    declare(node, "pattern,alias\nlater wh,m wh\n")
    assert total(node, "later") == stages[1][1]


def test_a_frozen_meter_of_bad_quality_is_settled(shared_cluster):
    site, node = shared_cluster, shared_cluster.office[0]
    sound, frozen = ',quality="good"', readings("f", 8, 10).splitlines()
    lines = "".join(f'f wh=76800i,quality="stale" {line.split()[-1]}\n' for line in frozen)
    write(site, 0, readings("f", 0, 8, more=sound) + lines + readings("f", 10, 12, more=sound))
    assert total(node, "f")[0] is None
    amend(node, "f", "--disregard-from", on_day(8), "--until", on_day(10))
    assert total(node, "f") == [None, "gap,amended"]
    amend(node, "f", "--at", on_day(9), "--value", 86404)
    assert total(node, "f") == [76800, "amended"]
    intervals = answers(site, "f")[1]
    assert sum(energy or 0 for _, energy, _ in intervals) == 76800
    assert (intervals[0][2], intervals[-1][2]) == ("ok", "gap,amended")


def test_amendments_made_at_once_are_all_kept(shared_cluster):
    write(shared_cluster, 0, readings("busy", 0, 1))
    with concurrent.futures.ThreadPoolExecutor() as pool:
        options = ("busy", "--at", on_day(2), "--value", 1)
        list(pool.map(lambda node: amend(node, *options), shared_cluster.office))
    numbers = "SELECT count(DISTINCT number) FROM amendments WHERE key = 'busy'"
    assert shared_cluster.rows(numbers) == [[6]]


@pytest.mark.parametrize(
    "options,cause",
    [
        (("--at", on_day(1), "--value", "1"), "s01 has no series"),
        (("--at", on_day(1), "--value", "1,250"), "no comma"),
        (("--at", "2024-10-11 00:00", "--value", "1"), "not a time"),
        (("--at", "2124-10-11T00:00:00Z", "--value", "1"), "future"),
        (("--at", "1024-10-11T00:00:00Z", "--value", "1"), "before the year 1678"),
        (("--at", on_day(1)), "give either"),
        (("--disregard-from", on_day(2), "--until", on_day(1)), "must end after"),
    ],
)
def test_a_doubtful_amendment_is_refused(shared_cluster, options, cause):
    assert cause in amend(shared_cluster.office[0], "typo", *options, check=False).stderr


def test_another_office_gives_the_same_bill_or_names_what_it_lacks(start_cluster, tmp_path):
    """The first office, restored from an earlier backup, stands in for one that is behind."""
    site, other = start_cluster(), start_cluster().office[0]
    node = site.office[0]

    def copy(source, target, *options):
        to = ("--to", target.http, "--to-token", target.token)
        return weir("sensors", "copy", *to, *options, *source.target, check=False)

    write(site, 0, readings("m", 0, 8))
    bills = {}
    for value in (86404, 86405, 86406):
        declare(node, f"pattern,description\n*,{value}\n")
        amend(node, "m", "--at", on_day(9), "--value", value)
        bills[mark_at(node)] = total(node, "m")
        if len(bills) == 1:
            weir("backup", tmp_path, *node.target)
    declare(other, "pattern,unit\n*,own\n")
    assert "of its own" in copy(node, other).stderr
    assert copy(node, other, "--replace").returncode == 0 and listed(other) == listed(node)
    assert "already" in copy(node, other).stdout

    for each in site.office:
        each.kill()
    for each in site.office:
        each.wipe()
        weir("restore", tmp_path, "--confirm", "--config", each.data.parent / "weir.toml")
    for each in site.office:
        each.start(wait=False)
    first, second, _ = bills
    assert wait_until(lambda: total(node, "m", first)) == bills[first] == [76800, "amended"]
    refusal = bill(node, "m", second)
    assert refusal.status == 409 and f"no version {second.split('/')[1]}" in refusal.text
    wait_until(lambda: copy(other, node).returncode == 0)
    assert {mark: total(node, "m", mark) for mark in bills} == bills


def test_two_offices_behind_one_gateway_agree_on_a_bill(start_cluster, tmp_path):
    site = start_cluster(options=["--second-office"])
    first, second = site.office[0], site.second_office[0]
    write(site, 0, readings("m", 0, 8))
    amend(first, "m", "--at", on_day(9), "--value", 86404)
    mark = mark_at(first)
    site.at_second_office().wait_current(site.substations[0])
    assert "weir sensors copy" in bill(second, "m", mark).text
    wait_until(lambda: weir("backup", tmp_path / "second", *second.target), "a backup")
    weir("sensors", "copy", "--to", second.http, "--to-token", second.token, *first.target)
    wait_until(lambda: "amendments_not_backed_up" in str(second.status()["alarms"]), "the alarm")
    assert total(second, "m", mark) == total(first, "m", mark) == [76800, "amended"]


def test_an_amendment_that_no_backup_has_raises_an_alarm(cluster, tmp_path):
    node = cluster.office[0]

    def is_raised(at):
        return "amendments_not_backed_up" in str(at.status()["alarms"])

    def restore(each, *options):
        return weir("restore", tmp_path, *options, *each.command[2:], check=False).stdout

    write(cluster, 0, readings("m", 0, 8))
    wait_until(lambda: weir("backup", tmp_path, *node.target), "a backup")
    assert not is_raised(node)
    amend(node, "m", "--at", on_day(9), "--value", 86404)
    wait_until(lambda: all(map(is_raised, cluster.office)), "the alarm")
    cluster.office[-1].kill()
    assert "has no amendment. " in restore(cluster.office[-1])
    cluster.office[-1].start()

    wait_until(lambda: weir("backup", tmp_path, *node.target), "a backup")
    wait_until(lambda: not any(map(is_raised, cluster.office)), "the alarm's end")
    for each in cluster.office:
        each.wipe()
        assert "has the amendments up to 20" in restore(each, "--confirm")
    for each in cluster.office:
        each.start()
    assert wait_until(lambda: total(node, "m")) == [76800, "amended"] and not is_raised(node)
