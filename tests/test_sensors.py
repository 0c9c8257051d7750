"""The sensor catalog, through its commands and routes."""

import csv
import re
import threading

import pytest
from test_forks import with_all_stopped

from harness import ROOT, wait_until, weir
from harness.examples import Examples
from harness.sensor_site import judge, made_up_site, meters

HEADING = "source,pattern,hold,rests,modulus,energy_max,fillers,unit,description,quality,good\n"
DECLARED = "SELECT source, key, hold, rests, unit FROM {} WHERE field = 'wh' ORDER BY ALL"


def declare(node, text, **parameters):
    """Gives the version."""
    parameters = parameters if "merge" in parameters else {"replace": "true", **parameters}
    query = "&".join(f"{name}={value}" for name, value in parameters.items())
    return node.request("PUT", f"/admin/sensors?{query}", text).ok().json()["version"]


def listed(node, *options):
    return weir("sensors", "list", *options, *node.target).stdout


@pytest.fixture(scope="module")
def site(shared_cluster):
    for plant in shared_cluster.substations:
        plant.write("meter,id=1 wh=1i 1\nmeter,id=2 wh=1i 1")
        shared_cluster.wait_current(plant)
    return shared_cluster


def test_an_import_counts_on_every_node_at_once_and_is_audited(site, tmp_path):
    file = tmp_path / "sensors.csv"
    file.write_text(
        'pattern,source,rests,hold,unit\nmeter* wh,,2 days,1h,Wh\n"meter,id=2 wh",,forever,,\n'
        "*,s02,,5m,\n*,s3,,5m,\n"
    )
    done = weir("sensors", "import", file, *site.office[3].target)
    assert "has 4 rules" in done.stdout and "no source s3 is enrolled" in done.stderr
    for node in site.office:
        assert node.sql(DECLARED.format("sensors"))["rows"] == [
            ["s01", "meter,id=1", "1h", "2d", "Wh"],
            ["s01", "meter,id=2", "1h", "forever", "Wh"],
            ["s02", "meter,id=1", "5m", "2d", "Wh"],
            ["s02", "meter,id=2", "5m", "forever", "Wh"],
        ]
    audit = "SELECT detail FROM audit WHERE action = 'sensors' ORDER BY position DESC LIMIT 1"
    assert site.rows(audit) == [[done.stdout.strip()]]


def test_the_examples_of_the_manual(site):
    node, examples = site.office[0], Examples("sensors.md")
    [[mark]] = site.rows("SELECT mark()")
    version = declare(
        node, re.findall(r"```csv\n(.*?)```", (ROOT / "docs/use/sensors.md").read_text(), re.S)[0]
    )
    assert examples.rows(node, "What is declared")[0] == [
        "s01",
        "meter,id=1",
        None,
        None,
        "100000000",
        "Wh",
    ]
    assert version in examples.rows(node, "Who changed the catalog")[-1][2]
    [[paired]] = Examples("marks.md").rows(node, "Pair a mark with the catalog in force", mark)
    assert paired.split("/")[:2] == [mark.split("/")[0], version]
    assert examples.unused_in("tests/test_sensors.py", "tests/test_aliases.py") == []


def test_the_list_imports_as_the_same_version(site, tmp_path):
    node = site.office[0]
    version = declare(node, 'pattern;fillers;description\n"a,b=ö *";-1 6553,5;"=A1, ""B"";\nC"\n')
    file = tmp_path / "listed.csv"
    file.write_text(listed(node))
    assert file.read_text() == HEADING + ',"a,b=ö *",,,,,"\'-1; 6553.5",,"\'=A1, ""B"";\nC",,\n'
    assert declare(node, HEADING) == "0" * 16 and listed(node) == HEADING
    assert version in weir("sensors", "import", file, *node.target).stdout


def test_an_import_replaces_the_catalog_unless_it_merges_or_is_a_dry_run(site):
    node = site.office[1]
    declare(node, "pattern,hold,unit\na *,1h,V\nb *,2h,A\n")
    before = listed(node)
    dry = declare(node, "pattern,hold\na *,3h\n", dry_run="true")
    assert listed(node) == before
    declare(node, "pattern,hold\na *,3h\n", merge="true")
    assert listed(node) == HEADING + ",a *,3h,,,,,V,,,\n,b *,2h,,,,,A,,,\n"
    assert declare(node, "pattern,hold\na *,3h\n") == dry
    assert listed(node) == HEADING + ",a *,3h,,,,,,,,\n"


def test_a_faulty_file_or_a_reader_changes_nothing(site, tmp_path):
    node, file = site.office[2], tmp_path / "faulty.csv"
    before = listed(node)
    file.write_text("pattern,hold\na *,1h\nb *,15\n")
    refused = weir("sensors", "import", file, *node.target, check=False)
    assert refused.returncode == 1 and "faulty.csv: line 3: hold: '15'" in refused.stderr
    reader = weir("token", "add", "auditor", "--role", "read", *node.target).stdout.strip()
    assert node.request("PUT", "/admin/sensors", HEADING, token=reader).status == 403
    assert node.post("/admin/office/sensors?summary=x").status == 400
    assert node.get("/sensors", token="").status == 401
    assert node.get("/sensors", token=reader).ok().text == before


def test_a_mark_names_its_catalog_and_can_be_paired_with_another(site):
    node = site.office[4]

    def hold_at(mark):
        table = f"read_sensors(as_of := '{mark}')"
        answer = node.post("/sql", f"SELECT DISTINCT hold FROM {table} WHERE field = 'wh'")
        return answer.json()["rows"] if answer.status == 200 else answer.text

    def paired(mark, version):
        return site.rows(f"SELECT convert_mark('{mark}', sensors := '{version}')")[0][0]

    first = declare(node, "pattern,hold\n*,1h\n")
    [[mark]] = site.rows("SELECT mark()")
    second = declare(node, "pattern,hold\n*,2h\n")
    assert first in mark and hold_at(mark) == [["1h"]]
    assert listed(node, "--version", first) == HEADING + ",*,1h,,,,,,,,\n"
    assert paired(mark, "current") == paired(mark, second)
    assert hold_at(paired(mark, second)) == [["2h"]]
    assert "no version 0123456789abcdef" in hold_at(paired(mark, "0123456789abcdef"))
    assert "whole and unchanged" in hold_at(mark.replace(first, second))

    plant = site.substations[0].nodes[0]
    samples = f"SELECT count(*) FROM read_samples(as_of := '{mark}') WHERE source = 's01'"
    assert plant.sql(samples)["rows"] == site.rows(samples)
    trend = f"FROM trend(0, 10, '1 s', as_of := '{mark}') WHERE source = 's01'"
    assert f"no version {first}" in plant.post("/sql", trend).text


def test_no_read_goes_back_to_an_earlier_catalog(site):
    declare(site.office[0], "pattern,unit\n*,0\n")
    stop, faults, newest = threading.Event(), [], [0]

    def read(node):
        while not stop.is_set():
            floor = newest[0]
            answer = node.post("/sql", "SELECT DISTINCT unit::INT FROM sensors")
            rows = answer.json()["rows"] if answer.status == 200 else []
            if len(rows) != 1 or rows[0][0] < floor:
                return faults.append((floor, answer.text))
            newest[0] = max(newest[0], rows[0][0])

    readers = [threading.Thread(target=read, args=[node]) for node in site.office[::2]]
    for reader in readers:
        reader.start()
    try:
        for count in range(1, 9):
            declare(site.office[count % 6], f"pattern,unit\n*,{count}\n")
            newest[0] = count
    finally:
        stop.set()
        for reader in readers:
            reader.join()
    assert faults == []


def test_every_version_outlives_restarts_an_empty_disk_and_a_restore(cluster, tmp_path):
    node, backup = cluster.office[0], tmp_path / "backup"
    cluster.substations[0].write("meter,id=1 wh=1i 1")
    cluster.wait_current(cluster.substations[0])
    texts = [HEADING + f',"meter,id={n} wh",{n}h,,,,,,,,\n' for n in (1, 2)]
    versions = [declare(node, text) for text in texts]

    def check():
        for one in cluster.office:
            assert wait_until(lambda: listed(one)) == texts[1]
            assert listed(one, "--version", versions[0]) == texts[0]

    with_all_stopped(cluster.office, lambda one: one is node and one.wipe())
    check()
    wait_until(lambda: weir("backup", backup, *node.target), "a backup")

    def restore(one):
        one.wipe()
        weir("restore", backup, "--confirm", "--config", one.data.parent / "weir.toml")

    with_all_stopped(cluster.office, restore)
    check()


def test_suggest_and_import_make_a_healthy_site_whole_and_vouch_for_no_freeze(cluster, tmp_path):
    plant, node, file = cluster.substations[0], cluster.office[0], tmp_path / "draft.csv"
    site = made_up_site(2)
    site += [one for n in range(2, 10) for one in meters(n) if one.kind == "solar_daily"]
    for series in site:
        plant.write(series.lines())
    cluster.wait_current(plant)
    [[undeclared]] = cluster.rows("SELECT mark()")
    before = judge(node, site)
    assert all(verdicts["wrong"] == 0 for verdicts in before.values()), before
    assert before["busy"].keys() == before["polled"].keys() == {"right"}
    assert before["solar"].keys() == before["breaker"].keys() == {"withheld"}

    file.write_text(weir("sensors", "suggest", *node.target).stdout)
    weir("sensors", "import", file, *node.target)
    after = judge(node, site)
    assert after["solar_daily"] == {"right": 60}
    for kind in {series.kind for series in site if series.is_healthy}:
        assert after[kind].keys() == {"right"}, (kind, after[kind])
    # On the day of a death, the true mean also covers the time from the last sample to that death.
    assert after.pop("deadband_with_outage")["wrong"] <= 2
    assert all(verdicts["wrong"] == 0 for verdicts in after.values()), after
    notes = {row["pattern"]: row["note"] for row in csv.DictReader(file.open())}
    for kind in ("frozen_once", "frozen_nightly", "solar_frozen_overnight"):
        assert "frozen" in notes[f"meter,id=0,kind={kind} v"]

    # The first invoices still reproduce, and so do the second once the catalog has gone.
    [[declared]] = cluster.rows("SELECT mark()")
    assert judge(node, site, as_of=undeclared) == before
    [[paired]] = cluster.rows(f"SELECT convert_mark('{undeclared}', sensors := 'current')")
    declare(node, HEADING)
    assert judge(node, site) == before
    assert judge(node, site, as_of=declared) == judge(node, site, as_of=paired) != before


def test_suggest_keeps_what_is_declared_and_gives_like_series_one_rule(site):
    node, plant = site.office[5], site.substations[1]
    polls = [(bay, at) for bay in range(30) for at in range(20)]
    plant.write(
        "\n".join(f"bus,bay={bay} hz={50 + at * at % 7 / 9} {at}" for bay, at in polls),
        precision="s",
    )
    plant.write(
        "\n".join(f"lone f={at * at % 7 / 9},g=1.5 {at}" for at in range(20)), precision="s"
    )
    site.wait_current(plant)
    declare(node, "source,pattern,hold,unit\ns02,lone f,,V\n,* g,1h,\n")
    draft = weir("sensors", "suggest", "--source", "s02", *node.target).stdout
    declare(node, draft)
    rules = [rule for rule in listed(node).splitlines() if re.search("bus|lone| g,|^s01", rule)]
    assert rules == [",* g,1h,,,,,,,,", 's02,"bus,* hz",3s,,,,,,,,', "s02,lone f,3s,,,,,V,,,"]
    assert node.get("/sensors/suggest?source=s09").status == 404


def test_a_shared_rule_of_suggest_matches_no_other_field(site):
    lines = (
        rf"yard,id={n} flow={t}i,back\ flow={t}i {t * 10**9}" for n in range(20) for t in range(50)
    )
    site.substations[1].write("\n".join(lines))
    site.wait_current(site.substations[1])
    declare(site.office[0], HEADING)
    draft = weir("sensors", "suggest", "--source", "s02", *site.office[0].target).stdout
    assert '"yard,* back flow"' in draft and '"yard,id=7 flow"' in draft
    assert '"yard,* flow"' not in draft


def test_a_merge_cannot_give_one_alias_to_two_sensors(site):
    node = site.office[0]
    declare(node, "pattern,alias\na wh,old wh\n")
    answer = node.request("PUT", "/admin/sensors?merge=true", "pattern,alias\nb wh,old wh\n")
    assert answer.status == 400 and "'a wh'" in answer.text


def test_an_admin_route_refuses_what_it_does_not_know(site):
    office, plant = site.office[0], site.substations[0].leader()
    before = listed(office)
    for query in ("dry_run=True", "dry_run=1", "dry-run=true", "merge=", "merge=True"):
        answer = office.request("PUT", f"/admin/sensors?{query}", "pattern,unit\n*,typo\n")
        assert answer.status == 400 and query.split("=")[0] in answer.text
    assert listed(office) == before
    for node, method, path in [
        (office, "PUT", "sensors/history?replace=1"),
        (office, "POST", "amendments?estimate=true"),
        (office, "POST", "backup?prune=True"),
        (office, "POST", "cold?confirm=yes"),
        (office, "POST", "office/drain-node?dry_run=true"),
        (office, "POST", "retention?confirm=True"),
        (office, "POST", "upgrade?dry_run=true"),
        (office, "DELETE", "tokens?dry_run=true"),
        (office, "GET", "access-log?token=x"),
        (plant, "POST", "clock?dry_run=true"),
        (plant, "POST", "replace?dry_run=true"),
    ]:
        answer = node.request(method, f"/admin/{path}")
        assert answer.status == 400 and f"`{re.split('[?=]', path)[1]}`" in answer.text, path


def test_an_import_removes_nothing_unasked_and_names_rules_that_match_nothing(site, tmp_path):
    node, file = site.office[0], tmp_path / "sensors.csv"
    declare(node, "pattern,modulus,unit\nmeter* wh,1000,Wh\n")
    before = listed(node)
    for text in ("pattern,unit\nmeter* wh,kWh\n", "pattern,unit\nmetre* wh,Wh\n* wh,Wh\n"):
        file.write_text(text)
        refused = weir("sensors", "import", file, *node.target, check=False)
        assert refused.returncode == 1 and "'meter* wh'. Add --merge" in refused.stderr
        assert listed(node) == before
    done = weir("sensors", "import", file, "--replace", *node.target)
    assert "1 removed" in done.stdout
    assert done.stderr == "notice: 'metre* wh' matches no series of any source yet\n"


@pytest.mark.parametrize(
    "column, cell",
    [("alias_until", "2024-05-01T00:00:00Z"), ("alias_db", "pi"), ("alias_source", "s02")],
)
def test_an_import_removes_no_part_of_an_alias_unasked(site, column, cell):
    node, bare = site.office[0], "source,pattern,alias\ns01,new v,old v\n"
    version = declare(node, f"source,pattern,alias,{column}\ns01,new v,old v,{cell}\n")
    assert "Add --merge" in node.request("PUT", "/admin/sensors", bare).text
    assert declare(node, bare, merge="true") == version
